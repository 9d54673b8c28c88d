package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const shortReadTimeout = 400 * time.Millisecond

// reportState returns the script of a node that answers every lookup with state.
func reportState(state *wire.ClaimState) script {
	return editReplies(func(reply *wire.LookupResponse) {
		reply.States = slices.Repeat([]*wire.ClaimState{state}, len(reply.States))
	})
}

func TestReadsFollowTheHistory(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		writer, reader := f.newClient(clientKey, Options{}), f.newClient(clientKey, Options{})
		describeReads := func(claimID string) string {
			result, err := reader.Get(f.ctx, claimID)
			if err != nil {
				return err.Error()
			}
			require.NoError(t, f.verifier.VerifyResult(result))
			latest, err := reader.GetLatest(f.ctx, claimID)
			require.NoError(t, err)
			history, err := reader.GetHistory(f.ctx, claimID)
			require.NoError(t, err)
			require.Equal(t, result.SupersededBy, history[result.Decision.Sequence-1].SupersededBy)
			return fmt.Sprintf("get=%d superseded=%q latest=%d length=%d", result.Decision.Sequence, result.SupersededBy, latest.Decision.Sequence, len(history))
		}
		require.Equal(t, ErrNotFound.Error(), describeReads("A"))
		f.holdVotes()
		_, err := writer.Submit(f.ctx, newUnansweredClaim("A"))
		require.NoError(t, err)
		require.Equal(t, ErrPending.Error(), describeReads("A"))
		require.Equal(t, ErrNotFound.Error(), describeReads("A~1"))
		f.releaseVotes()
		require.Equal(t, `get=1 superseded="" latest=1 length=1`, describeReads("A"))

		second := newClaim("A")
		second.Attempt = 2
		f.decideClaim(writer, second)
		require.Equal(t, `get=2 superseded="" latest=2 length=2`, describeReads("A"))
		f.decideClaim(writer, newUnansweredClaim("A~1"))
		require.Equal(t, `get=2 superseded="" latest=2 length=3`, describeReads("A"))
		require.Equal(t, `get=3 superseded="" latest=2 length=3`, describeReads("A~1"))
		f.decideClaim(writer, newClaim("A~2"))
		require.Equal(t, `get=2 superseded="A~2" latest=4 length=4`, describeReads("A"))
		require.Equal(t, `get=4 superseded="" latest=4 length=4`, describeReads("A~2"))
		f.decideClaim(writer, newAbortingClaim("A~3", 1))
		require.Equal(t, claim.EarlierDissent, f.decideClaim(writer, newClaim("A~4")).Decision.Hold)
		require.Equal(t, `get=2 superseded="A~2" latest=6 length=6`, describeReads("A"))
	})
}

// One fewer than a quorum report an old state at once, which is the most that f liars and f
// lagging nodes can do. A read that trusts one node, or any number below a quorum, returns it.
func TestReadDoesNotTrustFewerThanAQuorum(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		writer := f.newClient(clientKey, Options{})
		staleStates := map[string]*wire.ClaimState{"unknown": f.getState("A")}
		f.holdVotes()
		_, err := writer.Submit(f.ctx, newClaim("A"))
		require.NoError(t, err)
		staleStates["pending"] = f.getState("A")
		f.releaseVotes()
		staleStates["older commit"] = f.getState("A")
		f.decideClaim(writer, newClaim("A~1"))

		for name, stale := range staleStates {
			f.setScript(0, quorum-1, reportState(stale))
			f.setScript(quorum-1, replicaCount, interceptMethod("Lookup", scriptedCall.stallCall))
			_, err := f.newClient(clientKey, Options{ReadTimeout: shortReadTimeout}).GetLatest(f.ctx, "A")
			require.ErrorIs(t, err, ErrUnavailable, name)

			f.setScript(replicaCount-1, replicaCount, interceptMethod("Lookup", func(call scriptedCall) (any, error) {
				time.Sleep(50 * time.Millisecond)
				return call.serve()
			}))
			result, err := f.newClient(clientKey, Options{}).GetLatest(f.ctx, "A")
			require.NoError(t, err, name)
			require.Equal(t, "A~1", result.Decision.ClaimID, name)
		}
	})
}

func TestSplitBetweenPendingAndUnknownIsNoAnswer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.holdVotes()
		_, err := f.newClient(clientKey, Options{}).Submit(f.ctx, newClaim("A"))
		require.NoError(t, err)
		f.setScript(0, faultLimit+1, reportState(&wire.ClaimState{}))
		_, err = f.newClient(clientKey, Options{ReadTimeout: shortReadTimeout}).Get(f.ctx, "A")
		require.ErrorIs(t, err, ErrUnavailable)

		reader := f.newClient(clientKey, Options{})
		time.AfterFunc(50*time.Millisecond, func() { f.setScript(0, 1, script{}) })
		_, err = reader.Get(f.ctx, "A")
		require.ErrorIs(t, err, ErrPending)
	})
}

func TestLiarsCannotChangeOrBlockARead(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		writer := f.newClient(clientKey, Options{})
		for _, claimID := range []string{"A", "A~1", "A~2", "B"} {
			f.decideClaim(writer, newClaim(claimID))
		}
		reportIndex := func(index uint64) script {
			return reportState(&wire.ClaimState{
				Attempts: []*wire.AttemptState{{RecordIndex: &index}}, AdmittedCount: 9, LatestRecordIndex: &index, LatestCommitRecordIndex: &index,
			})
		}
		for name, liar := range map[string]script{
			"stall":                  {intercept: scriptedCall.stallCall},
			"withhold records":       interceptMethod("GetRecords", scriptedCall.stallCall),
			"report a future index":  reportIndex(1 << 40),
			"report another history": reportIndex(3),
			"report no states":       editReplies(func(reply *wire.LookupResponse) { reply.States = nil }),
			"reorder the history":    editReplies(func(reply *wire.HistoryResponse) { slices.Reverse(reply.RecordIndexes) }),
			"shorten the history":    editReplies(func(reply *wire.HistoryResponse) { reply.RecordIndexes = reply.RecordIndexes[1:] }),
			"splice another history": editReplies(func(reply *wire.HistoryResponse) { reply.RecordIndexes[0] = 3 }),
			"change records": editReplies(func(reply *wire.CertifiedRecords) {
				reply.Ranges[0].Records[0] = bytes.Replace(reply.Ranges[0].Records[0], []byte("400000"), []byte("432500"), 1)
			}),
			"change the audit": editReplies(func(reply *wire.AuditResponse) {
				reply.Bundle = bytes.Replace(reply.Bundle, []byte("red light"), []byte("green light"), 1)
			}),
			"change rationales": editReplies(func(reply *wire.RationaleResponse) { reply.Text = []byte("false") }),
		} {
			f.setScript(0, faultLimit, liar)
			reader := f.newClient(clientKey, Options{})
			history, err := reader.GetHistory(f.ctx, "A")
			require.NoError(t, err, name)
			require.Len(t, history, 3, name)
			for index, expectedID := range []string{"A", "A~1", "A~2"} {
				require.Equal(t, expectedID, history[index].Decision.ClaimID, name)
				require.NoError(t, f.verifier.VerifyResult(&history[index]), name)
			}
			bundle, err := reader.GetAudit(f.ctx, "A~1")
			require.NoError(t, err, name)
			require.NoError(t, f.verifier.VerifyAudit(bundle), name)
			require.Empty(t, bundle.ListMissingRationales(), name)
			require.Equal(t, "A~2", bundle.Result.SupersededBy, name)
			_, err = reader.Get(f.ctx, "C")
			require.ErrorIs(t, err, ErrNotFound, name)
		}
	})
}

func TestReadsDuringWritesNeverGoBack(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		writer := f.newClient(clientKey, Options{})
		f.decideClaim(writer, newClaim("A"))
		f.setScript(0, faultLimit, reportState(f.getState("A")))
		reader := f.newClient(clientKey, Options{})
		for index := range 20 {
			expected := f.decideClaim(writer, newClaim(fmt.Sprint("A~", index))).Decision
			var reads errgroup.Group
			for range 20 {
				reads.Go(func() error {
					result, err := reader.GetLatest(f.ctx, "A")
					if err == nil && result.Decision.ClaimID != expected.ClaimID {
						return fmt.Errorf("read %s after %s was decided", result.Decision.ClaimID, expected.ClaimID)
					}
					return err
				})
			}
			require.NoError(t, reads.Wait())
		}
	})
}

func TestFeedHasEveryRecordOfEveryCommitteeOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newCustomFixture(t, 3, ledger.Options{})
		c := f.newClient(clientKey, Options{})
		var expectedIDs []string
		for index := range 15 {
			for _, claimID := range []string{fmt.Sprint("A", index), fmt.Sprint("A", index, "~1")} {
				f.decideClaim(c, newClaim(claimID))
				expectedIDs = append(expectedIDs, claimID)
			}
		}
		f.setScript(0, faultLimit, interceptMethod("ReadLog", func(call scriptedCall) (any, error) {
			call.request.(*wire.ReadLogRequest).FirstIndex++
			return call.serve()
		}))
		end, err := c.GetTailCursor(f.ctx, 0)
		require.NoError(t, err)
		for _, limit := range []int{1, 4, 100} {
			var (
				cursor   string
				claimIDs []string
			)
			for cursor != end {
				page, err := c.ReadFeed(f.ctx, cursor, limit)
				require.NoError(t, err)
				require.NotEmpty(t, page.Results)
				require.LessOrEqual(t, len(page.Results), limit)
				for _, result := range page.Results {
					claimIDs = append(claimIDs, result.Decision.ClaimID)
				}
				cursor = page.Cursor
			}
			require.ElementsMatch(t, expectedIDs, claimIDs)
		}
		page, err := c.ReadFeed(f.ctx, end, 10)
		require.NoError(t, err)
		require.Equal(t, Page{Cursor: end}, page)

		for _, cursor := range []string{"7", "v1.00000000.0.0.0", end + ".0", end + "x"} {
			_, err := c.ReadFeed(f.ctx, cursor, 1)
			require.ErrorIs(t, err, ErrInvalidCursor, cursor)
		}
	})
}

func TestLiarsCannotControlTheStatus(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newClaim("A"))
		// A late resend of the claim would raise the commit index, so the nodes report a fixed status.
		honest := mustGet(f.nodes[0].GetStatus(f.ctx, nil)).Status
		f.setScript(0, replicaCount, editReplies(func(reply *wire.StatusResponse) { reply.Status = honest }))
		expected, err := c.GetStatus(f.ctx)
		require.NoError(t, err)
		require.Equal(t, uint64(1), expected[0].LogSize)

		f.setScript(0, faultLimit, editReplies(func(reply *wire.StatusResponse) {
			var status record.Status
			status = mustGet(status, json.Unmarshal(honest, &status))
			status.Replicas = make([]record.ReplicaStatus, 20)
			status.Replicas[3] = record.ReplicaStatus{Standing: record.Excluded, Reason: "false"}
			status.LogSize, status.AdminSequence, status.Simulated, status.ExclusionRecords = 1<<50, 7, true, []uint64{0}
			reply.Status = mustGet(json.Marshal(status))
		}))
		// The liars are always among the first quorum of replies.
		f.setScript(quorum, replicaCount, interceptMethod("GetStatus", scriptedCall.stallCall))
		actual, err := c.GetStatus(f.ctx)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		evidence, err := c.ListEvidence(f.ctx)
		require.NoError(t, err)
		require.Empty(t, evidence)
	})
}

// The last decision is certified while the read runs, and one node proves it without the commit
// before it. The replies of the other nodes precede both.
func TestReadDoesNotCombineTwoMoments(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		secondAttempt := newClaim("A")
		secondAttempt.Attempt = 2
		for name, test := range map[string]struct {
			last    *claim.Claim
			read    func(*Client, context.Context, string) (*verify.Result, error)
			editOld func(old, current *wire.ClaimState)
		}{
			"latest is no abort after a commit": {newAbortingClaim("A~1", 1), (*Client).GetLatest, func(old, current *wire.ClaimState) {
				old.LatestRecordIndex = current.LatestRecordIndex
			}},
			"a superseded attempt is the last one": {newClaim("A~1"), (*Client).Get, func(old, current *wire.ClaimState) {
				old.LatestCommitRecordIndex = current.LatestCommitRecordIndex
			}},
		} {
			f := newFixture(t)
			writer := f.newClient(clientKey, Options{})
			f.decideClaim(writer, newUnansweredClaim("A"))
			old := copyMessage(f.getState("A"))
			f.decideClaim(writer, secondAttempt)
			f.decideClaim(writer, test.last)
			mixed := copyMessage(old)
			test.editOld(mixed, f.getState("A"))

			// The writer has cached every record, so it proves the mixed report at once.
			var lookupCounts [replicaCount]atomic.Int32
			f.setScript(0, quorum, interceptMethod("Lookup", func(call scriptedCall) (any, error) {
				switch {
				case lookupCounts[call.node.index].Add(1) > 1:
					return call.serve()
				case call.node.index == 0:
					return &wire.LookupResponse{States: []*wire.ClaimState{mixed}}, nil
				}
				return &wire.LookupResponse{States: []*wire.ClaimState{old}}, nil
			}))
			f.setScript(quorum, replicaCount, interceptMethod("Lookup", scriptedCall.stallCall))
			result, err := test.read(writer, f.ctx, "A")
			require.NoError(t, err, name)
			require.Equal(t, uint64(2), result.Decision.Sequence, name)
		}
	})
}
