package migration

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"maps"
	"slices"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// agreement is one node's part in choosing the cut. It signs one checkpoint and keeps the
// signature only in memory, so restarting the nodes resolves a split. A second note can then exist,
// but only one of the two can be adopted by enough nodes to certify anything further.
type agreement struct {
	*source
	// statuses holds the newest status of each replica that has replied. own is one of them.
	statuses map[int]*wire.MigrationStatus
	own      *wire.MigrationStatus
	// ownHeader is the header of this node's highest block.
	ownHeader *wire.BlockHeader
	// conversionError is the reason why the node's own cut is not a candidate, if it is not.
	conversionError error
	// changeCount counts the changes of all statuses, and changeCounts those of each replica.
	changeCount  int
	changeCounts map[int]int
	// convertedCuts holds, by replica, the cut that this node has tried to convert, or nil.
	convertedCuts []*wire.MigrationCut
	// hasMigratedPeer is set if a peer was of format 2 when it first replied.
	hasMigratedPeer bool
	// history holds the node's newest certified checkpoint.
	history *wire.HistoryReport
}

func newAgreement(old *source) (*agreement, error) {
	own := &wire.MigrationStatus{Cut: old.cut, MinLogSize: old.cut.LogSize, Candidates: make([]string, old.getMembership().GetSize())}
	a := &agreement{source: old, statuses: map[int]*wire.MigrationStatus{}, own: own, changeCounts: map[int]int{}}
	a.convertedCuts, own.CandidateSnapshots = make([]*wire.MigrationCut, len(own.Candidates)), make([]uint64, len(own.Candidates))
	if old.manifest.ImportedLogSize != nil {
		// An interrupted state transfer leaves records without their archive entries.
		own.Cut = nil
	}
	var err error
	if a.ownHeader, err = old.readHeader(uint32(old.config.Replica)); err != nil {
		return nil, err
	}
	if a.history, err = old.readHistory(); err != nil {
		return nil, err
	}
	return a, a.recordStatus(old.config.Replica, own)
}

// recordStatus bounds the delay and the work that a Byzantine peer causes. An honest peer has one cut.
// Its status changes once for the cut of each replica, and for its signature and its note.
func (a *agreement) recordStatus(replica int, status *wire.MigrationStatus) error {
	if !status.EqualVT(a.statuses[replica]) && a.changeCounts[replica] < a.getMembership().GetSize()+2 {
		a.changeCounts[replica]++
		a.changeCount++
	}
	a.hasMigratedPeer = a.hasMigratedPeer || a.statuses[replica] == nil && len(status.Candidates) == 0
	a.statuses[replica] = status
	if a.provesRollback(status.RequesterHeader) {
		// This node's own log no longer shows what it may have signed.
		a.own.MinLogSize = max(a.own.MinLogSize, status.MinLogSize)
	}
	if status.Cut == nil || a.convertedCuts[replica] != nil {
		return nil
	}
	// Nodes often stop at the same cut, and each conversion reads everything since the snapshot.
	equalIndex := slices.IndexFunc(a.convertedCuts, status.Cut.EqualVT)
	a.convertedCuts[replica], a.own.CandidateSnapshots[replica] = status.Cut, status.Cut.SnapshotCommitIndex
	if equalIndex >= 0 {
		a.own.Candidates[replica] = a.own.Candidates[equalIndex]
		return nil
	}
	converted, err := a.convertCut(status.Cut)
	switch {
	case err == nil:
		a.own.Candidates[replica] = string(converted.checkpoint.FormatText())
	case !errors.Is(err, errUnavailable):
		return err
	case status == a.own:
		a.conversionError = err
	}
	return nil
}

// provesRollback reports whether header is of a block that this node signed and no longer has.
func (a *agreement) provesRollback(header *wire.BlockHeader) bool {
	if header == nil || int(header.Author) != a.config.Replica ||
		cmp.Or(cmp.Compare(header.Epoch, a.ownHeader.Epoch), cmp.Compare(header.Round, a.ownHeader.Round)) <= 0 {
		return false
	}
	_, err := block.VerifyHeader(header, a.findMembership(header.Epoch))
	return err == nil
}

// hasCommonCut reports whether a quorum has stopped at this node's cut. No further cut can then be held
// by f+1 honest nodes, so there is no reason to wait for the statuses of the others to settle.
func (a *agreement) hasCommonCut() bool {
	count := 0
	for _, cut := range a.convertedCuts {
		if cut != nil && cut.EqualVT(a.own.Cut) {
			count++
		}
	}
	return count >= a.getMembership().GetQuorum()
}

// isMigratedLogServed reports whether an honest peer can supply the migrated log by a state transfer.
func (a *agreement) isMigratedLogServed() bool {
	var servers replicaset.Set
	for replica, status := range a.statuses {
		servers.SetMember(replica, status.ServesMigratedLog)
	}
	return servers.Count() > a.getMembership().GetFaultLimit()
}

// signCandidate signs the best candidate, if there is one and the node has not signed yet.
func (a *agreement) signCandidate() {
	if chosen := chooseCandidate(a.statuses, a.own.MinLogSize, a.getMembership()); chosen != "" && a.own.Signature == nil {
		a.own.SignedCandidate, a.own.Signature = chosen, ed25519.Sign(a.config.Key, []byte(chosen))
	}
}

// candidate is the checkpoint text of a converted cut, and the snapshot from which it was converted.
type candidate struct {
	text                string
	snapshotCommitIndex uint64
}

func compareNewestSnapshotFirst(a, b candidate) int {
	return cmp.Or(cmp.Compare(b.snapshotCommitIndex, a.snapshotCommitIndex), cmp.Compare(a.text, b.text))
}

// chooseCandidate returns the furthest cut that f+1 nodes have converted, so that it is genuine,
// provided that a quorum may sign it. It returns "" otherwise. Of equally long cuts it takes the one with
// the newest snapshot, because a Byzantine peer can name an older snapshot but not a newer one.
func chooseCandidate(statuses map[int]*wire.MigrationStatus, minLogSize uint64, membership *cluster.Membership) (chosen string) {
	converters := map[candidate]replicaset.Set{}
	for replica, status := range statuses {
		for index := range min(len(status.Candidates), len(status.CandidateSnapshots)) {
			converted := candidate{status.Candidates[index], status.CandidateSnapshots[index]}
			replicas := converters[converted]
			replicas.Add(replica)
			converters[converted] = replicas
		}
	}
	var furthest checkpoint.Checkpoint
	for _, converted := range slices.SortedFunc(maps.Keys(converters), compareNewestSnapshotFirst) {
		parsed, err := checkpoint.ParseText([]byte(converted.text))
		if err == nil && converters[converted].Count() > membership.GetFaultLimit() &&
			cmp.Or(cmp.Compare(parsed.Size, furthest.Size), cmp.Compare(parsed.CommitIndex, furthest.CommitIndex)) > 0 {
			chosen, furthest = converted.text, parsed
		}
	}
	signerCount := 0
	for _, status := range statuses {
		if len(status.Candidates) > 0 && status.MinLogSize <= furthest.Size {
			signerCount++
		}
	}
	if signerCount < membership.GetQuorum() || furthest.Size < minLogSize {
		return ""
	}
	return chosen
}

// findCertificate assembles the note of the migration, or takes it from a peer, or returns nil. A
// peer could offer the note of any later snapshot, so f+1 nodes must name the same checkpoint.
func (a *agreement) findCertificate() []byte {
	membership := a.getMembership()
	notes, signerCounts := map[checkpoint.Checkpoint][]byte{}, map[checkpoint.Checkpoint]int{}
	signatures := map[checkpoint.Checkpoint]map[int][]byte{}
	for replica, status := range a.statuses {
		text := []byte(status.SignedCandidate)
		if certified, err := a.verifyNote(status.Certificate); err == nil {
			notes[certified] = status.Certificate
			signerCounts[certified]++
		} else if signed, err := checkpoint.ParseText(text); err == nil && signed.Epoch == membership.Epoch &&
			signing.VerifyMessage(membership.Keys[replica], text, status.Signature) {
			if signerCounts[signed]++; signatures[signed] == nil {
				signatures[signed] = map[int][]byte{}
			}
			if signatures[signed][replica] = status.Signature; len(signatures[signed]) == membership.GetQuorum() {
				notes[signed] = checkpoint.Assemble(signed, membership, signatures[signed])
			}
		}
	}
	for certified, note := range notes {
		if signerCounts[certified] > membership.GetSize()-membership.GetQuorum() {
			return note
		}
	}
	return nil
}
