package migration

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// tally is an attempt that was open at some time between the snapshot and the cut.
type tally struct {
	*wire.Tally
	// decision is nil if the log has no record of the attempt before the cut.
	decision *claim.Decision
}

// history follows the admissions of one history through the archive.
type history struct {
	// decisions holds all of its decisions before the cut, and recordIndexes their log indexes.
	decisions     []*claim.Decision
	recordIndexes []uint64

	admittedCount int
	head          []byte
	lastClaimID   string
	attemptCounts map[string]int
}

func (h *history) admitAttempt(claimID string, claimDigest claim.Digest) {
	head := signing.AdvanceHistoryHead(h.head, claimDigest)
	h.head, h.lastClaimID = head[:], claimID
	h.admittedCount++
	h.attemptCounts[claimID]++
}

// isAdmissible applies the admission rules of format 1 to a submission that names the current head.
// Decisions are in admission order, so the log itself answers for all but the undecided attempts.
func (h *history) isAdmissible(facts *claim.Facts, maxAttempts int) bool {
	switch {
	case h.admittedCount < len(h.decisions):
		return h.decisions[h.admittedCount].ClaimDigest == facts.ComputeDigest()
	case facts.Attempt != h.attemptCounts[facts.ID]+1:
		return false
	case facts.Attempt == 1:
		return h.admittedCount > 0 || !facts.IsAmendment()
	}
	return facts.Attempt <= maxAttempts && h.lastClaimID == facts.ID && h.admittedCount == len(h.decisions) && !h.decisions[h.admittedCount-1].IsCommit()
}

// loadHistory returns a history whose admissions include the decisions before the snapshot.
func (c *converter) loadHistory(claimID string) (*history, error) {
	originalID := claim.GetOriginalID(claimID)
	if loaded := c.histories[originalID]; loaded != nil {
		return loaded, nil
	}
	indexes, err := c.listIndexedDecisions(originalID)
	if err != nil {
		return nil, err
	}
	slices.Sort(indexes)
	indexes = slices.DeleteFunc(slices.Compact(indexes), func(index uint64) bool { return index >= c.base.LogSize })
	loaded := &history{recordIndexes: append(indexes, c.tailDecisions[originalID]...), attemptCounts: map[string]int{}}
	for _, index := range loaded.recordIndexes {
		entry, err := c.readRecord(index)
		if err != nil {
			return nil, err
		}
		loaded.decisions = append(loaded.decisions, entry.Decision)
		if index < c.base.LogSize {
			loaded.admitAttempt(entry.Decision.ClaimID, entry.Decision.ClaimDigest)
		}
	}
	c.histories[originalID] = loaded
	return loaded, nil
}

func (c *converter) applyArchive(archiveSize uint64) error {
	for _, stored := range c.base.Tallies {
		owner, err := c.loadHistory(stored.Facts.ClaimId)
		if err != nil {
			return err
		}
		if stored.RecordIndex != nil {
			c.addTally(stored, owner, slices.Index(owner.recordIndexes, *stored.RecordIndex))
			continue
		}
		c.addTally(stored, owner, owner.admittedCount)
		// The snapshot holds the head after this admission, so the claim's digest is not needed.
		owner.admitAttempt(stored.Facts.ClaimId, claim.Digest{})
		owner.head = stored.HistoryHead
	}
	for c.state.ArchiveSize < archiveSize {
		entry, err := c.readArchiveEntry(c.state.ArchiveSize)
		if err != nil {
			return err
		}
		if !bytes.Equal(entry.PreviousDigest, c.state.ArchiveDigest) {
			return fmt.Errorf("archive entry %d does not continue the hash chain", c.state.ArchiveSize)
		}
		if closed := entry.GetTally(); closed != nil {
			c.closedRecords[closed.GetRecordIndex()] = true
		} else if err := c.applyBlock(entry.GetBlock()); err != nil {
			return err
		}
		c.chainArchiveEntry(entry)
	}
	return nil
}

func (c *converter) chainArchiveEntry(entry *wire.ArchiveEntry) {
	digest := sha256.Sum256(wire.Encode(entry))
	c.state.ArchiveDigest = digest[:]
	c.state.ArchiveSize++
}

// addTally registers the attempt that is admission number position of owner, counted from 0.
func (c *converter) addTally(stored *wire.Tally, owner *history, position int) {
	added := &tally{Tally: stored}
	c.tallies = append(c.tallies, added)
	if position < len(owner.decisions) {
		added.decision, added.RecordIndex = owner.decisions[position], &owner.recordIndexes[position]
		c.talliesBySubject[claim.ComputeSubject(added.decision.ClaimDigest, added.decision.Attempt, added.decision.PolicyDigest)] = added
	}
}

// applyBlock reads the items that took effect: counted votes, and batches with an admitted claim.
func (c *converter) applyBlock(archived *wire.ArchivedBlock) error {
	for position, encoded := range archived.Items {
		var item wire.Item
		if err := item.UnmarshalVT(encoded); err != nil {
			return err
		}
		location := &wire.ItemLocation{ArchiveIndex: c.state.ArchiveSize, ItemIndex: archived.ItemIndexes[position]}
		if vote := item.GetVote(); vote != nil {
			if voted := c.talliesBySubject[claim.Digest(vote.Subject)]; voted != nil {
				digest := sha256.Sum256(encoded)
				voted.Votes = append(voted.Votes, &wire.TallyVote{
					Replica: archived.Header.Author, ArchiveIndex: location.ArchiveIndex, ItemIndex: location.ItemIndex, ItemDigest: digest[:],
				})
			}
		}
		for index, submission := range item.GetSubmissions().GetSubmissions() {
			if err := c.applySubmission(submission, location, index); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *converter) applySubmission(submission *wire.Submission, location *wire.ItemLocation, submissionIndex int) error {
	submitted, err := claim.Parse(submission.Claim)
	if err != nil || submitted.DeclaredFacts != "" || c.config.Cluster.FindCommittee(submitted.ID) != c.config.Committee {
		return nil //nolint:nilerr // Format 1 refused this submission.
	}
	facts := submitted.GetFacts()
	owner, err := c.loadHistory(facts.ID)
	if err != nil || !bytes.Equal(submission.Predecessor, owner.head) || !owner.isAdmissible(&facts, c.policy.GetMaxAttempts()) {
		return err
	}
	owner.admitAttempt(facts.ID, facts.ComputeDigest())
	policyDigest, coverage := c.policy.GetDigest(), facts.Coverage
	c.addTally(&wire.Tally{
		AdmissionIndex: c.state.AdmissionCount, ClaimLocation: location, SubmissionIndex: uint32(submissionIndex),
		PolicyDigest: policyDigest[:], HistoryHead: owner.head,
		Facts: &wire.ClaimFacts{
			ClaimId: facts.ID, Attempt: uint32(facts.Attempt), LossDate: facts.LossDate, ClaimedCents: facts.ClaimedCents,
			CoverageType: coverage.Type, LimitCents: coverage.LimitCents, DeductibleCents: coverage.DeductibleCents,
			EffectiveFrom: coverage.EffectiveFrom, EffectiveTo: coverage.EffectiveTo, NarrativeDigest: facts.NarrativeDigest[:],
		},
	}, owner, owner.admittedCount-1)
	c.state.AdmissionCount++
	return nil
}

// closeDecidedTallies archives each tally that has a record, so that its audit stays available.
func (c *converter) closeDecidedTallies() (entries []*wire.ArchiveEntry, err error) {
	for _, decided := range c.tallies {
		if decided.decision == nil || c.closedRecords[*decided.RecordIndex] {
			continue
		}
		closed := &wire.Tally{
			AdmissionIndex: decided.AdmissionIndex, ClaimLocation: decided.ClaimLocation, SubmissionIndex: decided.SubmissionIndex,
			Input: decided.Input, RecordIndex: decided.RecordIndex,
		}
		if closed.Input == nil {
			closed.Input = findDecisionInput(decided, c.replicaStatuses, len(c.state.Replicas))
		}
		if closed.Input == nil {
			return nil, fmt.Errorf("%w: the inputs of the decision in record %d are not stored yet", errUnavailable, *decided.RecordIndex)
		}
		for _, vote := range decided.Votes {
			closed.Votes = append(closed.Votes, &wire.TallyVote{Replica: vote.Replica, ArchiveIndex: vote.ArchiveIndex, ItemIndex: vote.ItemIndex})
		}
		entry := &wire.ArchiveEntry{PreviousDigest: c.state.ArchiveDigest, Kind: &wire.ArchiveEntry_Tally{Tally: closed}}
		c.chainArchiveEntry(entry)
		entries = append(entries, entry)
	}
	return entries, nil
}
