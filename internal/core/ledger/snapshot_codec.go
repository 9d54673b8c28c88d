package ledger

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/calibration"
	"github.com/lorvane/quorate/internal/core/ledger/admission"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/core/ledger/tasks"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// snapshotPartCount bounds the encoded groups of tallies that are in memory at once, to about 4 MiB.
const snapshotPartCount = 32

func (l *Ledger) buildGenesis(genesisPolicy *checker.Policy) *wire.LedgerSnapshot {
	state := &wire.LedgerState{ArchiveDigest: make([]byte, sha256.Size), RulesVersion: l.state.Config.RulesVersion}
	for _, replica := range l.state.Membership.Replicas {
		state.Replicas = append(state.Replicas, &wire.ReplicaState{VerifierKey: replica.VerifierKey})
	}
	for _, key := range l.state.Config.ClientKeys {
		state.Clients = append(state.Clients, &wire.AuthorizedClient{Name: key.Name, PublicKey: key.PublicKey})
	}
	return &wire.LedgerSnapshot{
		State:       state,
		Policies:    [][]byte{genesisPolicy.GetDocument()},
		Calibration: calibration.New(l.state.Membership).Encode(),
	}
}

// encodeSnapshot yields the encoding of a wire.LedgerSnapshot in parts, each of which is valid until the
// next. The tallies are the last field, so groups of them are encoded concurrently and concatenated.
func (l *Ledger) encodeSnapshot(yield func([]byte) bool) {
	root := l.GetLogRoot()
	snapshot := &wire.LedgerSnapshot{
		Version: rowstore.FormatVersion, Position: l.position, State: l.state.LedgerState, LogSize: l.GetLogSize(), LogRoot: root[:],
		Policies:    [][]byte{l.policies.Current.GetDocument()},
		Calibration: l.state.Calibration.Encode(),
	}
	policyDigests := []claim.Digest{l.policies.Current.GetDigest()}
	tallies := slices.AppendSeq(make([]*tally.Tally, 0, l.tallies.GetOpenCount()), l.tallies.Iterate)
	tallies = slices.AppendSeq(tallies, l.queue.IterateClaims)
	for _, open := range tallies {
		if policyDigest := open.Policy.GetDigest(); !slices.Contains(policyDigests, policyDigest) {
			policyDigests = append(policyDigests, policyDigest)
			snapshot.Policies = append(snapshot.Policies, open.Policy.GetDocument())
		}
	}
	if !yield(wire.Encode(snapshot)) {
		return
	}
	var parts [snapshotPartCount][]byte
	for section := range slices.Chunk(tallies, snapshotPartCount*tasks.ElementsPerTask) {
		var planned []func()
		for group := range slices.Chunk(section, tasks.ElementsPerTask) {
			part := &parts[len(planned)]
			planned = append(planned, func() { *part = tally.AppendEncoded((*part)[:0], group) })
		}
		l.tasks.Run(planned, len(section))
		for _, part := range parts[:len(planned)] {
			if !yield(part) {
				return
			}
		}
	}
}

func decodeSnapshot(body []byte) (*wire.LedgerSnapshot, error) {
	snapshot := &wire.LedgerSnapshot{}
	if err := snapshot.UnmarshalVT(body); err != nil {
		return nil, fmt.Errorf("decode the snapshot: %w", err)
	}
	if snapshot.Version != rowstore.FormatVersion {
		return nil, fmt.Errorf("the snapshot has format version %d; this release reads version %d", snapshot.Version, rowstore.FormatVersion)
	}
	if snapshot.State == nil || len(snapshot.Policies) == 0 {
		return nil, errors.New("the snapshot lacks its state or its policy")
	}
	return snapshot, nil
}

// restoreSnapshot replaces the working state. It changes nothing if it returns an error.
func (l *Ledger) restoreSnapshot(snapshot *wire.LedgerSnapshot) error {
	membership, err := l.state.RestoreMembership(snapshot.State)
	if err != nil {
		return fmt.Errorf("membership of the snapshot: %w", err)
	}
	rulesByEpoch, err := l.state.BuildMembershipRules(snapshot.State)
	if err != nil {
		return fmt.Errorf("membership of the snapshot: %w", err)
	}
	calibrationState, err := calibration.Restore(membership, snapshot.Calibration)
	if err != nil {
		return fmt.Errorf("calibration of the snapshot: %w", err)
	}
	policies := make([]*checker.Policy, len(snapshot.Policies))
	for index, document := range snapshot.Policies {
		if policies[index], err = l.policies.Parse(document); err != nil {
			return fmt.Errorf("policy %d of the snapshot: %w", index, err)
		}
	}
	tallies := make([]*tally.Tally, len(snapshot.Tallies))
	for index, stored := range snapshot.Tallies {
		policyIndex := slices.IndexFunc(policies, func(policy *checker.Policy) bool {
			digest := policy.GetDigest()
			return slices.Equal(digest[:], stored.PolicyDigest)
		})
		if policyIndex < 0 || stored.Facts == nil {
			return fmt.Errorf("tally %d of the snapshot lacks its policy or its facts", stored.AdmissionIndex)
		}
		facts := tally.DecodeFacts(stored.Facts)
		if facts.History, err = tally.DecodeHistoryContext(stored); err != nil {
			return err
		}
		tallies[index] = tally.New(stored, facts, policies[policyIndex])
		firstHead := signing.AdvanceHistoryHead(nil, tallies[index].ClaimDigest)
		tallies[index].IsFirstInHistory = slices.Equal(stored.HistoryHead, firstHead[:])
		l.tallies.RestoreVotes(tallies[index], membership.GetSize())
	}

	l.position, l.state.LedgerState, l.policies.Current, l.state.Calibration = snapshot.Position, snapshot.State, policies[0], calibrationState
	l.state.SetMembership(membership, rulesByEpoch)
	l.state.Calibration.SetParameters(&l.GetRules().Calibration)
	l.tallies.Clear()
	*l.queue = *admission.NewQueue()
	l.auditLog.RestoreState(l.state.LedgerState)
	l.state.Watermarks = l.state.ComputeWatermarks()
	for _, open := range tallies {
		l.auditLog.RetainClaim(open.ClaimLocation)
		if open.AdmissionQueueEntry != nil {
			l.queue.AddClaim(open)
		} else {
			l.tallies.Add(open)
		}
	}
	l.state.Conditions = l.state.ComputeConditions()
	l.tallies.AdvanceFirstUndecidedIndex(l.state.AdmissionCount)
	return nil
}
