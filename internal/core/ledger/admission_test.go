package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/record"
)

func getReceipt(t *testing.T, effects Effects) *wire.Receipt {
	t.Helper()
	require.Len(t, effects.Receipts, 1)
	require.Len(t, effects.Receipts[0].Receipts, 1)
	return effects.Receipts[0].Receipts[0]
}

func getStatusName(t *testing.T, effects Effects) string {
	t.Helper()
	return getReceipt(t, effects).Status.String()[len("ADMISSION_STATUS_"):]
}

func TestAdmission(t *testing.T) {
	f := newFixture(t, Options{})
	f.decideClaim("committed", 1, approval) // Record 0.
	f.decideClaim("aborted", 1, abstention) // Record 1.
	f.decideClaim("retried", 1, abstention) // Record 2.
	f.decideClaim("retried", 2, denial)     // Record 3.
	f.decideClaim("amended", 1, abstention)
	f.decideClaim("amended~1", 1, abstention)
	f.decideClaim("amending", 1, abstention)
	for attempt := 1; attempt <= 3; attempt++ {
		f.decideByHalves("exhausted", attempt, approval, denial)
		f.decideClaim("unanswered", attempt, abstention)
	}
	f.admitClaim("amending~1", 1)
	f.admitClaim("pending", 1)

	for _, test := range []struct {
		claimID             string
		attempt             int
		isEdited, isStale   bool
		expectedStatus      string
		expectedRecordIndex *uint64
	}{
		{claimID: "new", attempt: 1, expectedStatus: "ADMITTED"},
		{claimID: "aborted", attempt: 2, isEdited: true, expectedStatus: "ADMITTED"},
		{claimID: "committed~1", attempt: 1, expectedStatus: "ADMITTED"},
		{claimID: "pending~1", attempt: 1, expectedStatus: "ADMITTED"},
		{claimID: "amended~1", attempt: 2, expectedStatus: "ADMITTED"},
		{claimID: "pending", attempt: 1, isStale: true, expectedStatus: "DUPLICATE"},
		{claimID: "committed", attempt: 1, isStale: true, expectedStatus: "DUPLICATE", expectedRecordIndex: new(uint64(0))},
		{claimID: "retried", attempt: 1, expectedStatus: "DUPLICATE", expectedRecordIndex: new(uint64(2))},
		{claimID: "pending", attempt: 1, isEdited: true, isStale: true, expectedStatus: "CONTENT_CONFLICT"},
		{claimID: "aborted", attempt: 1, isEdited: true, expectedStatus: "CONTENT_CONFLICT"},
		{claimID: "retried", attempt: 1, isEdited: true, expectedStatus: "CONTENT_CONFLICT", expectedRecordIndex: new(uint64(3))},
		{claimID: "committed", attempt: 2, expectedStatus: "ALREADY_COMMITTED", expectedRecordIndex: new(uint64(0))},
		{claimID: "pending", attempt: 2, expectedStatus: "PREVIOUS_ATTEMPT_NOT_ABORTED"},
		{claimID: "aborted", attempt: 3, expectedStatus: "PREVIOUS_ATTEMPT_NOT_ABORTED"},
		{claimID: "new", attempt: 2, expectedStatus: "PREVIOUS_ATTEMPT_NOT_ABORTED"},
		{claimID: "unanswered", attempt: 4, expectedStatus: "ADMITTED"},
		{claimID: "exhausted", attempt: 4, expectedStatus: "ATTEMPT_LIMIT"},
		{claimID: "amended", attempt: 2, expectedStatus: "SUPERSEDED"},
		{claimID: "amending", attempt: 2, expectedStatus: "SUPERSEDED"},
		{claimID: "new~1", attempt: 1, expectedStatus: "UNKNOWN_ORIGINAL"},
		{claimID: "new", attempt: 1, isStale: true, expectedStatus: "PREDECESSOR_MISMATCH"},
		{claimID: "committed~1", attempt: 1, isStale: true, expectedStatus: "PREDECESSOR_MISMATCH"},
		{claimID: "aborted", attempt: 2, isStale: true, expectedStatus: "PREDECESSOR_MISMATCH"},
		{claimID: "~", attempt: 1, expectedStatus: "INVALID_CLAIM"},
	} {
		t.Run(test.expectedStatus+"/"+test.claimID, func(t *testing.T) {
			// Each case runs on the state in memory and on the same state loaded from the store.
			live, restarted := f.replayCommits(t), f.replayCommits(t)
			_, err := restarted.SaveSnapshot(nil)
			require.NoError(t, err)
			restarted.restartLedger()
			for _, node := range []*fixture{live, restarted} {
				submitted := newClaim(test.claimID, test.attempt)
				if test.isEdited {
					submitted.Narrative = "Another narrative."
				}
				submission := node.newSubmission(submitted)
				head := submission.Predecessor
				if test.isStale {
					submission.Predecessor = make([]byte, 32)
				}
				effects := node.executeSubmissions(submission)
				require.Equal(t, test.expectedStatus, getStatusName(t, effects))
				require.Equal(t, test.expectedRecordIndex, getReceipt(t, effects).RecordIndex)
				require.Equal(t, test.expectedStatus == "ADMITTED", len(effects.Admitted) == 1)
				if test.expectedStatus == "PREDECESSOR_MISMATCH" {
					require.Equal(t, head, getReceipt(t, effects).HeadDigest)
				}
			}
		})
	}
}

func TestRefusedAttemptCannotBeReplayedAfterTheLimitIsRaised(t *testing.T) {
	f := newFixture(t, Options{})
	for attempt := 1; attempt <= 3; attempt++ {
		f.decideByHalves("A", attempt, approval, denial)
	}
	kept := encodeBatch(f.signBatch(clientKey, f.newSubmission(newClaim("A", 4))))
	require.Equal(t, "ATTEMPT_LIMIT", getStatusName(t, f.executeRound([]int{0}, kept)))
	f.executeCommand(record.AdminCommand{Action: record.ActionSetPolicy, Policy: editDefaultPolicy(`"max_attempts":3`, `"max_attempts":4`)})
	require.Equal(t, "PREDECESSOR_MISMATCH", getStatusName(t, f.executeRound([]int{0}, kept)))
	f.admitClaim("A", 4)
}

func TestDecisionNamesItsSubmitterAfterARestart(t *testing.T) {
	f := newFixture(t, Options{SnapshotInterval: 1})
	submission := f.newSubmission(newClaim("A", 1))
	submission.TokenName = "intake"
	subject := f.executeSubmissions(submission).Admitted[0].Subject
	f.restartLedger()
	f.executeRound(listRange(0, replicaCount), encodeVote(subject, approval))
	require.Equal(t, claim.Submitter{ClientKey: signing.GetPublicKey(clientKey), TokenName: "intake"}, f.getLastEntry().Decision.Submitter)
}

func TestBatchAuthentication(t *testing.T) {
	f := newFixture(t, Options{})
	submission := f.newSubmission(newClaim("A", 1))
	effects := f.executeCommit(f.signBlock(0, encodeBatch(f.signBatch(simkeys.DeriveKey("unknown"), submission))))
	require.Equal(t, "UNAUTHORIZED", getStatusName(t, effects))

	forged := f.signBatch(clientKey, submission)
	forged.BatchNumber++
	require.Empty(t, f.executeCommit(f.signBlock(0, encodeBatch(forged))).Receipts)
	require.Zero(t, f.GetAdmissionCount())
}

func TestWrongCommittee(t *testing.T) {
	f := newFixture(t, Options{})
	f.state.Config.Committees = append(f.state.Config.Committees, f.state.Config.Committees[0])
	statuses := map[int]string{}
	for _, claimID := range []string{"A", "B", "C", "D", "E", "F"} {
		statuses[f.state.Config.FindCommittee(claimID)] = getStatusName(t, f.executeSubmissions(f.newSubmission(newClaim(claimID, 1))))
	}
	require.Equal(t, map[int]string{0: "ADMITTED", 1: "WRONG_COMMITTEE"}, statuses)
}

func TestLedgerFull(t *testing.T) {
	claimBytes := uint64(len(newClaim("A", 1).Encode()))
	for _, options := range []Options{{MaxOpenTallies: 2}, {MaxOpenClaimBytes: 2 * claimBytes}} {
		options.SnapshotInterval = 1
		f := newFixture(t, options)
		subject := f.admitClaim("A", 1)
		f.admitClaim("B", 1)
		f.restartLedger()
		require.Equal(t, "LEDGER_FULL", getStatusName(t, f.executeSubmissions(f.newSubmission(newClaim("C", 1)))))
		require.Equal(t, "DUPLICATE", getStatusName(t, f.executeSubmissions(f.newSubmission(newClaim("B", 1)))))
		f.executeRound(listRange(0, replicaCount), encodeVote(subject, approval))
		f.admitClaim("C", 1)
	}
}

func TestWithheldAmendmentIsRefusedAfterALaterOne(t *testing.T) {
	f := newFixture(t, Options{})
	f.decideClaim("A", 1, approval)
	withheld := f.newSubmission(newClaim("A~1", 1))
	f.decideClaim("A~2", 1, approval)
	require.Equal(t, "PREDECESSOR_MISMATCH", getStatusName(t, f.executeSubmissions(withheld)))
}

func TestHistoryIsDecidedInAdmissionOrder(t *testing.T) {
	f := newFixture(t, Options{})
	claimIDs := []string{"A", "A~1", "A~2", "B"}
	var subjects []claim.Digest
	for _, claimID := range claimIDs {
		subjects = append(subjects, f.admitClaim(claimID, 1))
	}
	all := listRange(0, replicaCount)
	f.executeRound(all, encodeVote(subjects[2], abstention), encodeVote(subjects[1], denial), encodeVote(subjects[3], approval))
	require.Equal(t, uint64(1), f.GetLogSize(), "only B is independent of A")
	require.Equal(t, 3, f.GetUndecidedCount())
	require.Nil(t, f.getState("A~1").Attempts[0].RecordIndex)

	require.Len(t, f.executeRound(all, encodeVote(subjects[0], approval)).Closed, 3)
	for index, entry := range f.listEntries()[1:] {
		require.Equal(t, claimIDs[index], entry.Decision.ClaimID)
		require.Equal(t, uint64(index+1), entry.Decision.Sequence)
	}
	state := f.getState("A~1")
	require.Equal(t, uint64(3), state.GetLatestRecordIndex())
	require.Equal(t, uint64(1), state.GetLatestCommitRecordIndex(), "the denial of A~1 is held")
	for _, test := range []struct {
		firstSequence uint64
		maxCount      int
		expected      []uint64
	}{{0, 9, []uint64{1, 2, 3}}, {1, 2, []uint64{1, 2}}, {2, 2, []uint64{2, 3}}, {3, 9, []uint64{3}}, {4, 9, nil}} {
		indexes, err := f.GetView().ListHistory("A", test.firstSequence, test.maxCount)
		require.NoError(t, err)
		require.Equal(t, test.expected, indexes)
	}
}
