package ledger

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/record"
)

// reportCapacity lets the first authorCount replicas report capacity for attemptCount attempts.
func (f *fixture) reportCapacity(authorCount int, attemptCount, waitWatermark uint64) Effects {
	return f.executeRound(listRange(0, authorCount), encodeReportItem(&wire.Report{AdmissionLimit: new(f.GetAdmissionCount() + attemptCount), WaitWatermark: waitWatermark}))
}

func newFixtureWithoutCapacity(t *testing.T, options Options) *fixture {
	f := newFixture(t, options)
	f.reportCapacity(replicaCount, 0, 0)
	return f
}

// buildChain returns submissions of which each follows the one before it, if that is of the same history.
func buildChain(claimIDs ...string) (submissions []*wire.Submission) {
	heads := map[string][]byte{}
	for _, claimID := range claimIDs {
		next, originalID := newClaim(claimID, 1), claim.GetOriginalID(claimID)
		submissions = append(submissions, &wire.Submission{Claim: next.Encode(), Predecessor: heads[originalID]})
		facts := next.GetFacts()
		head := signing.AdvanceHistoryHead(heads[originalID], facts.ComputeDigest())
		heads[originalID] = head[:]
	}
	return submissions
}

func (f *fixture) executeBatch(batch *wire.SubmissionBatch) []string {
	return listReceiptStatuses(f.executeCommit(f.signBlock(int(f.round%replicaCount), encodeBatch(batch))))
}

func listReceiptStatuses(effects Effects) (statuses []string) {
	for _, batch := range effects.Receipts {
		for _, receipt := range batch.Receipts {
			statuses = append(statuses, receipt.Status.String()[len("ADMISSION_STATUS_"):])
		}
	}
	return statuses
}

func listAdmittedIDs(effects Effects) (claimIDs []string) {
	for _, attempt := range effects.Admitted {
		claimIDs = append(claimIDs, attempt.Claim.ID)
	}
	return claimIDs
}

func (f *fixture) addSecondClient() ed25519.PrivateKey {
	key := simkeys.DeriveKey("second client")
	f.executeCommand(record.AdminCommand{Action: record.ActionAddClientKey, Name: "second", PublicKey: signing.GetPublicKey(key)})
	return key
}

func TestOnlyAQuorumMovesTheAdmissionQueue(t *testing.T) {
	f := newFixtureWithoutCapacity(t, Options{})
	f.reportCapacity(9, 1, 0)
	effects := f.executeSubmissions(buildChain("A", "B", "C")...)
	require.Equal(t, []string{"ADMITTED", "WAITING", "WAITING"}, listReceiptStatuses(effects), "a claim with capacity starts in the commit that orders it")
	require.True(t, f.getState("B").EqualVT(&wire.ClaimState{}))
	subject := f.queue.ByClaimID["B"].Subject
	f.executeRound(listRange(0, replicaCount), encodeVote(subject, denial))

	require.Empty(t, f.reportCapacity(8, 100, math.MaxUint64).Receipts)
	effects = f.reportCapacity(9, 1, 0)
	require.Equal(t, []string{"B"}, listAdmittedIDs(effects))
	require.Equal(t, []uint32{1}, effects.Receipts[0].SubmissionIndexes)
	require.True(t, f.NeedsVote(subject, 0), "a vote on a waiting claim does not count")

	f.executeSubmissions(buildChain("D")...)
	require.Equal(t, []string{"REJECTED"}, listReceiptStatuses(f.executeRound([]int{8}, encodeReportItem(&wire.Report{AdmissionLimit: new(uint64(0)), WaitWatermark: math.MaxUint64}))))
	require.Equal(t, 1, f.GetWaitingCount(), "a report covers no claim that joins the queue after it")
}

func TestRejectionVoidsTheBatchAndTheSuccessorsForGood(t *testing.T) {
	f := newFixtureWithoutCapacity(t, Options{})
	secondKey, chain := f.addSecondClient(), buildChain("A", "A~1")
	original := f.signBatch(clientKey, chain[0])
	amendment := f.signBatch(secondKey, chain[1])
	require.Equal(t, []string{"WAITING"}, f.executeBatch(original))
	require.Equal(t, []string{"STILL_WAITING"}, f.executeBatch(original))
	require.Equal(t, []string{"WAITING"}, f.executeBatch(amendment))
	require.Equal(t, []string{"REJECTED", "REJECTED"}, listReceiptStatuses(f.reportCapacity(replicaCount, 0, 1)))
	require.Zero(t, f.state.OpenClaimBytes)

	f.reportCapacity(replicaCount, 100, 0)
	_, err := f.SaveSnapshot(nil)
	require.NoError(t, err)
	f.restartLedger()
	require.Equal(t, []string{"PREDECESSOR_MISMATCH"}, f.executeBatch(original))
	require.Equal(t, []string{"ADMITTED"}, f.executeBatch(f.signBatch(clientKey, chain[0])))
	require.Equal(t, []string{"PREDECESSOR_MISMATCH"}, f.executeBatch(amendment), "although its predecessor is the head again")
}

func TestEvictedSessionStaysVoid(t *testing.T) {
	f := newFixtureWithoutCapacity(t, Options{})
	var batches []*wire.SubmissionBatch
	for session := range f.GetRules().Ledger.MaxVoidSessions + 1 {
		batch := f.signBatch(clientKey, buildChain(fmt.Sprint("A", session))...)
		batch.Session = uint64(session)
		batch.Signature = signing.Sign(clientKey, signing.DomainSubmission, f.GetMembership().Origin, signing.HashSubmissionBatch(batch))
		require.Equal(t, []string{"WAITING"}, f.executeBatch(batch))
		batches = append(batches, batch)
	}
	f.reportCapacity(replicaCount, 0, f.GetEnqueuedCount()-1)
	f.addSecondClient()
	f.reportCapacity(replicaCount, 0, f.GetEnqueuedCount())
	require.Len(t, f.state.VoidBatches[0].Sessions, 1)
	f.reportCapacity(replicaCount, 1000, 0)
	for _, batch := range batches {
		require.Equal(t, []string{"PREDECESSOR_MISMATCH"}, f.executeBatch(batch))
	}
	f.admitClaim("A0", 1)
}

func TestNoRefusalRestsOnAWaitingClaim(t *testing.T) {
	f := newFixtureWithoutCapacity(t, Options{})
	f.executeSubmissions(buildChain("A")...)
	conflicting := newClaim("A", 1)
	conflicting.Narrative = "Other content."
	effects := f.executeSubmissions(buildChain("A")[0], f.newSubmission(conflicting), f.newSubmission(newClaim("A", 2)))
	require.Equal(t, []string{"LEDGER_FULL", "LEDGER_FULL", "LEDGER_FULL"}, listReceiptStatuses(effects))
}

func TestKeysAlternateWithinTheOrderOfEachHistory(t *testing.T) {
	f := newFixtureWithoutCapacity(t, Options{MaxOpenTallies: 20})
	secondKey, chain := f.addSecondClient(), buildChain("A", "B", "C", "D", "E", "F", "X", "Y", "D~1", "D~2")
	require.Equal(t, []string{"WAITING", "WAITING", "WAITING", "WAITING", "WAITING", "LEDGER_FULL"}, f.executeBatch(f.signBatch(clientKey, chain[:6]...)))
	f.executeBatch(f.signBatch(secondKey, chain[6:]...))
	require.ElementsMatch(t, []string{"A", "B", "X", "Y"}, listAdmittedIDs(f.reportCapacity(replicaCount, 4, 0)))

	peer := f.replayCommits(t)
	_, err := f.SaveSnapshot(nil)
	require.NoError(t, err)
	f.restartLedger()
	effects := f.reportCapacity(replicaCount, 100, 0)
	require.Equal(t, listAdmittedIDs(peer.reportCapacity(replicaCount, 100, 0)), listAdmittedIDs(effects))
	require.True(t, peer.state.EqualVT(f.state.LedgerState))

	// The subject covers the context of the history, which must not depend on whether a claim has waited.
	var subjects, expectedSubjects []claim.Digest
	for _, attempt := range effects.Admitted {
		if claim.GetOriginalID(attempt.Claim.ID) == "D" {
			subjects = append(subjects, attempt.Subject)
		}
	}
	for _, attempt := range newFixture(t, Options{}).executeSubmissions(buildChain("D", "D~1", "D~2")...).Admitted {
		expectedSubjects = append(expectedSubjects, attempt.Subject)
	}
	require.Len(t, subjects, 3)
	require.Equal(t, expectedSubjects, subjects)
}

func TestAmendmentOfAnotherKeysWaitingClaimKeepsTheTurnsOfItsKey(t *testing.T) {
	f := newFixtureWithoutCapacity(t, Options{})
	secondKey, chain := f.addSecondClient(), buildChain("A", "B", "C", "D", "E", "F", "G", "G~1", "H")
	f.executeSubmissions(chain[:7]...)
	f.executeBatch(f.signBatch(secondKey, chain[7:]...))
	require.ElementsMatch(t, []string{"A", "B", "C", "G", "G~1", "H"}, listAdmittedIDs(f.reportCapacity(replicaCount, 6, 0))[:6])
	require.Less(t, f.tallies.FindPending("G").AdmissionIndex, f.tallies.FindPending("G~1").AdmissionIndex)
	f.restartFromSnapshot()
	require.Equal(t, []string{"D", "E", "F"}, listAdmittedIDs(f.reportCapacity(replicaCount, 6, 0)))
}
