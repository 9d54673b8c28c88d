package migration

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/calibration"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

const (
	// Format 2 continues with rounds and commit indexes that no format 1 cluster can have reached,
	// so that no old signature is mistaken for a new one.
	genesisRound     = checkpoint.RoundsPerGeneration
	firstCommitIndex = 1 << 40

	snapshotVersion = 2
	oldRulesVersion = 1
	newRulesVersion = 2

	// maxTailLength bounds the records and archive entries between a snapshot and a cut, and thus
	// the work that a peer's cut can cause. Format 1 took a snapshot long before that many.
	maxTailLength = 4_000_000
)

// conversion is the format 2 state of one cut.
type conversion struct {
	checkpoint checkpoint.Checkpoint
	snapshot   []byte
	// closingEntries continue the archive with the tallies that were decided but still took votes.
	closingEntries []*wire.ArchiveEntry
}

// converter advances a format 1 snapshot through the records and archive entries that follow it.
type converter struct {
	*source
	base        *wire.LedgerSnapshot
	state       *wire.LedgerState
	calibration *calibration.State
	policy      *checker.Policy
	policies    map[claim.Digest]*checker.Policy
	// replicaStatuses holds each combination of replica statuses that occurred since the snapshot.
	replicaStatuses []replicaStatuses
	// tailDecisions holds the record indexes of the decisions after the snapshot, by original ID.
	tailDecisions map[string][]uint64

	histories        map[string]*history
	tallies          []*tally
	talliesBySubject map[claim.Digest]*tally
	closedRecords    map[uint64]bool
}

// getArchiveSize returns the archive size of the cut that a migration's checkpoint covers. The
// commit index carries it, so that the quorum signs it too.
func getArchiveSize(migrated checkpoint.Checkpoint) uint64 {
	return migrated.CommitIndex - firstCommitIndex
}

// convertCut returns the same bytes on every node whose store contains cut.
func (s *source) convertCut(cut *wire.MigrationCut) (*conversion, error) {
	base, err := s.readSnapshot(cut.SnapshotCommitIndex)
	if err != nil {
		return nil, err
	}
	if cut.LogSize < base.LogSize || cut.LogSize > min(s.cut.LogSize, base.LogSize+maxTailLength) ||
		cut.ArchiveSize < base.State.ArchiveSize || cut.ArchiveSize > min(s.cut.ArchiveSize, base.State.ArchiveSize+maxTailLength) {
		return nil, errUnavailable
	}
	c := &converter{
		source: s, base: base, state: base.State, policies: map[claim.Digest]*checker.Policy{}, tailDecisions: map[string][]uint64{},
		histories: map[string]*history{}, talliesBySubject: map[claim.Digest]*tally{}, closedRecords: map[uint64]bool{},
	}
	if err := c.applyRecords(cut.LogSize); err != nil {
		return nil, err
	}
	if c.state.Epoch != s.getMembership().Epoch {
		return nil, fmt.Errorf("%w: its epoch is %d, and the newest certified epoch is %d", errUnavailable, c.state.Epoch, s.getMembership().Epoch)
	}
	if err := c.applyArchive(cut.ArchiveSize); err != nil {
		return nil, err
	}
	if err := c.checkCut(cut.LogSize); err != nil {
		return nil, err
	}
	root, err := s.computeLogRoot(cut.LogSize)
	if err != nil {
		return nil, err
	}
	converted := &conversion{}
	if converted.closingEntries, err = c.closeDecidedTallies(); err != nil {
		return nil, err
	}
	snapshot := c.buildSnapshot(cut, root)
	converted.snapshot = wire.Encode(snapshot)
	converted.checkpoint = checkpoint.Checkpoint{
		Origin: s.getMembership().Origin, Size: cut.LogSize, Root: root, Epoch: c.state.Epoch, CommitIndex: snapshot.State.CommitIndex,
		StateDigest: sha256.Sum256(converted.snapshot), StateLength: uint64(len(converted.snapshot)),
	}
	return converted, nil
}

// checkCut refuses a cut that no execution has passed, which only a Byzantine peer reports. Its
// conversion would drop the claims and votes of certified decisions, or archive tallies without records.
func (c *converter) checkCut(logSize uint64) error {
	unadmittedCount := 0
	for _, indexes := range c.tailDecisions {
		unadmittedCount += len(indexes)
	}
	for _, admitted := range c.tallies {
		if admitted.decision != nil && *admitted.RecordIndex >= c.base.LogSize {
			unadmittedCount--
		}
	}
	if unadmittedCount > 0 {
		return fmt.Errorf("%w: its archive lacks the claims of %d decisions", errUnavailable, unadmittedCount)
	}
	for recordIndex := range c.closedRecords {
		if recordIndex >= logSize {
			return fmt.Errorf("%w: its archive has the tally of record %d, and its log has %d records", errUnavailable, recordIndex, logSize)
		}
	}
	return nil
}

// buildSnapshot copies the fields that keep their meaning. The others concern the old rounds.
func (c *converter) buildSnapshot(cut *wire.MigrationCut, root [32]byte) *wire.LedgerSnapshot {
	snapshot := &wire.LedgerSnapshot{
		Version: snapshotVersion, Position: &wire.ConsensusPosition{GenesisRound: genesisRound}, LogSize: cut.LogSize, LogRoot: root[:],
		Policies: [][]byte{c.policy.GetDocument()}, Calibration: c.calibration.Encode(),
		State: &wire.LedgerState{
			CommitIndex: firstCommitIndex + cut.ArchiveSize, AdmissionCount: c.state.AdmissionCount, Epoch: c.state.Epoch,
			AdminSequence: c.state.AdminSequence, Clients: c.state.Clients, EpochRecords: c.state.EpochRecords,
			ExclusionRecords: c.state.ExclusionRecords, ArchiveSize: c.state.ArchiveSize, ArchiveDigest: c.state.ArchiveDigest,
			// A batch that was signed before the migration names no log size, so it cannot be replayed.
			RulesVersion: oldRulesVersion, PolicyLogSize: min(cut.LogSize, 1),
		},
	}
	for _, replica := range c.state.Replicas {
		snapshot.State.Replicas = append(snapshot.State.Replicas,
			&wire.ReplicaState{VerifierKey: replica.VerifierKey, Address: replica.Address, Excluded: replica.Excluded})
	}
	for _, open := range c.tallies {
		if open.decision != nil {
			continue
		}
		// An undecided attempt stays admitted. It loses its votes, and the models answer it again.
		snapshot.Tallies = append(snapshot.Tallies, &wire.Tally{
			AdmissionIndex: open.AdmissionIndex, ClaimLocation: open.ClaimLocation, SubmissionIndex: open.SubmissionIndex,
			Facts: open.Facts, PolicyDigest: open.PolicyDigest, HistoryHead: open.HistoryHead, RulesVersion: newRulesVersion,
		})
		document := c.policies[claim.Digest(open.PolicyDigest)].GetDocument()
		if !slices.ContainsFunc(snapshot.Policies, func(other []byte) bool { return bytes.Equal(other, document) }) {
			snapshot.Policies = append(snapshot.Policies, document)
		}
	}
	return snapshot
}

func (c *converter) applyRecords(logSize uint64) (err error) {
	if c.calibration, err = calibration.Restore(c.getMembership(), c.base.Calibration); err != nil {
		return err
	}
	for _, document := range slices.Backward(c.base.Policies) {
		if err := c.setPolicy(document); err != nil {
			return err
		}
	}
	var current replicaStatuses
	for index, replica := range c.state.Replicas {
		current.setReplicaStatus(index, replica.Excluded, c.calibration.IsAbstaining(index))
	}
	c.replicaStatuses = []replicaStatuses{current}
	for index := c.base.LogSize; index < logSize; index++ {
		entry, err := c.readRecord(index)
		if err == nil {
			err = c.applyRecord(entry, index)
		}
		if err != nil {
			return fmt.Errorf("record %d: %w", index, err)
		}
	}
	return nil
}

func (c *converter) applyRecord(entry record.Entry, index uint64) error {
	switch {
	case entry.Decision != nil:
		if c.policies[entry.Decision.PolicyDigest] == nil {
			return fmt.Errorf("its policy %s is not the policy of cluster.json or of an admin command; restore the original cluster.json", entry.Decision.PolicyDigest)
		}
		originalID := claim.GetOriginalID(entry.Decision.ClaimID)
		c.tailDecisions[originalID] = append(c.tailDecisions[originalID], index)
	case entry.Standing != nil:
		replica := entry.Standing.Replica
		c.setReplicaStatus(replica, c.state.Replicas[replica].Excluded, entry.Standing.Standing == record.Abstaining)
	case entry.Exclusion != nil:
		c.state.ExclusionRecords = append(c.state.ExclusionRecords, index)
		c.setReplicaStatus(entry.Exclusion.Replica, true, false)
	case entry.Epoch != nil:
		replica := c.state.Replicas[entry.Epoch.Replica]
		replica.VerifierKey, replica.Address = entry.Epoch.VerifierKey, entry.Epoch.Address
		c.state.Epoch, c.state.EpochRecords = entry.Epoch.Epoch, append(c.state.EpochRecords, index)
		c.resetReplica(entry.Epoch.Replica)
	case entry.Admin != nil:
		c.state.AdminSequence = entry.Admin.Command.Sequence
		if entry.Admin.Applied {
			return c.applyCommand(entry.Admin.Command)
		}
	}
	return nil
}

func (c *converter) applyCommand(command record.AdminCommand) error {
	switch command.Action {
	case record.ActionSetPolicy:
		return c.setPolicy(command.Policy)
	case record.ActionReinstateReplica:
		c.resetReplica(command.Replica)
	case record.ActionAddClientKey:
		c.state.Clients = append(c.state.Clients, &wire.AuthorizedClient{Name: command.Name, PublicKey: command.PublicKey})
	case record.ActionRevokeClientKey:
		c.state.Clients = slices.DeleteFunc(c.state.Clients, func(client *wire.AuthorizedClient) bool {
			return (command.Name == "" || client.Name == command.Name) && (len(command.PublicKey) == 0 || bytes.Equal(client.PublicKey, command.PublicKey))
		})
	}
	return nil
}

func (c *converter) setPolicy(document []byte) (err error) {
	if c.policy, err = checker.ParseAdoptedPolicy(document); err == nil {
		c.policies[c.policy.GetDigest()] = c.policy
	}
	return err
}

func (c *converter) resetReplica(replica int) {
	c.calibration.ResetReplica(replica)
	c.setReplicaStatus(replica, false, false)
}

func (c *converter) setReplicaStatus(replica int, isExcluded, isAbstaining bool) {
	c.state.Replicas[replica].Excluded = isExcluded
	current := c.replicaStatuses[len(c.replicaStatuses)-1]
	current.setReplicaStatus(replica, isExcluded, isAbstaining)
	c.replicaStatuses = append(c.replicaStatuses, current)
}
