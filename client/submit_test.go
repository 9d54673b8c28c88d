package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

func requireConflict(t *testing.T, expectedCode string, err error) *ConflictError {
	t.Helper()
	conflict, isConflict := errors.AsType[*ConflictError](err)
	require.True(t, isConflict, "%v", err)
	require.Equal(t, expectedCode, conflict.Code)
	return conflict
}

// itemRecorder is the script of entry nodes that accept items and do not order them.
type itemRecorder struct {
	// firstBatchNumber excludes earlier batches, whose resends can arrive after their decision.
	firstBatchNumber uint64

	mutex sync.Mutex
	items []*wire.Item
}

func (r *itemRecorder) newScript() script {
	return interceptMethod("Submit", func(call scriptedCall) (any, error) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if item := call.request.(*wire.Item); item.GetSubmissions().GetBatchNumber() >= r.firstBatchNumber {
			r.items = append(r.items, item)
		}
		return &wire.SubmitResponse{}, nil
	})
}

func (r *itemRecorder) listItems() []*wire.Item {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return append([]*wire.Item(nil), r.items...)
}

func (f *fixture) enqueueAll(ctx context.Context, c *Client, subjects ...*claim.Claim) []*Pending {
	var pendings []*Pending
	for _, subject := range subjects {
		pending, err := c.Enqueue(ctx, subject)
		require.NoError(f.t, err)
		pendings = append(pendings, pending)
	}
	return pendings
}

func TestDuplicateReturnsTheSameDecision(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		first, second := f.newClient(clientKey, Options{}), f.newClient(clientKey, Options{})
		f.holdVotes()
		var pendings []*Pending
		for _, c := range []*Client{first, first, second} {
			pending, err := c.Submit(f.ctx, newClaim("A"))
			require.NoError(t, err)
			pendings = append(pendings, pending)
		}
		expired, cancel := context.WithCancel(f.ctx)
		cancel()
		_, err := pendings[0].Wait(expired)
		require.ErrorIs(t, err, ErrPending)

		f.releaseVotes()
		expected := f.decideClaim(first, newClaim("A")).Decision
		f.decideClaim(first, newClaim("A~1"))
		unsetAttempt := newClaim("A")
		unsetAttempt.Attempt = 0
		late, err := f.newClient(clientKey, Options{}).Submit(f.ctx, unsetAttempt)
		require.NoError(t, err)
		_, err = late.Wait(expired)
		require.NoError(t, err, "a decided duplicate has its result at admission")
		for _, pending := range append(pendings, late) {
			result, err := pending.Wait(f.ctx)
			require.NoError(t, err)
			require.Equal(t, expected, result.Decision)
		}
		require.Equal(t, []string{"A", "A~1"}, f.listAdmittedIDs())
	})
}

func TestConflicts(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		committed := f.decideClaim(c, newClaim("committed"))
		for attempt := 1; attempt <= 3; attempt++ {
			require.Equal(t, claim.Abort, f.decideClaim(c, newAbortingClaim("exhausted", attempt)).Decision.Outcome)
		}
		f.decideClaim(c, newAbortingClaim("amended", 1))
		f.decideClaim(c, newClaim("amended~1"))

		for _, test := range []struct {
			subject      *claim.Claim
			expectedCode string
			hasResult    bool
		}{
			{newAbortingClaim("committed", 1), CodeContentConflict, true},
			{newAbortingClaim("committed", 2), CodeAlreadyCommitted, true},
			{newAbortingClaim("committed", 3), CodeAlreadyCommitted, true},
			{newAbortingClaim("unknown", 2), CodePreviousAttemptNotAborted, false},
			{newAbortingClaim("exhausted", 4), CodeAttemptLimit, false},
			{newAbortingClaim("amended", 2), CodeSuperseded, false},
			{newClaim("unknown~1"), CodeUnknownOriginal, false},
		} {
			_, err := f.newClient(clientKey, Options{}).Submit(f.ctx, test.subject)
			conflict := requireConflict(t, test.expectedCode, err)
			require.Equal(t, test.hasResult, conflict.Standing != nil, test.expectedCode)
			if test.hasResult {
				require.NoError(t, f.verifier.VerifyResult(conflict.Standing))
				require.Equal(t, committed.Decision, conflict.Standing.Decision)
			}
		}
	})
}

// A signed early attempt could be admitted after the abort, in spite of the refusal.
func TestEarlyAttemptIsRefusedBeforeItIsSigned(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.holdVotes()
		_, err := c.Submit(f.ctx, newAbortingClaim("A", 1))
		require.NoError(t, err)
		_, err = c.Submit(f.ctx, newAbortingClaim("A", 2))
		require.Nil(t, requireConflict(t, CodePreviousAttemptNotAborted, err).Standing)
		require.Zero(t, f.countStatus(wire.AdmissionStatus_ADMISSION_STATUS_PREVIOUS_ATTEMPT_NOT_ABORTED))
	})
}

func TestPipelinedAmendmentsKeepTheirOrder(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		var batchCount, largestBatch atomic.Int64
		f.setScript(0, replicaCount, interceptMethod("Submit", func(call scriptedCall) (any, error) {
			batchCount.Add(1)
			largestBatch.Store(max(largestBatch.Load(), int64(call.request.(*wire.Item).SizeVT())))
			return call.serve()
		}))
		c := f.newClient(clientKey, Options{})
		subjects, expectedIDs := []*claim.Claim{newClaim("A")}, []string{"A"}
		for index := range 400 {
			amendment := newClaim(fmt.Sprint("A~", index))
			if index%10 == 0 {
				amendment.Narrative = strings.Repeat("x", 60_000)
				subjects = append(subjects, subjects[index/2])
			}
			subjects, expectedIDs = append(subjects, amendment), append(expectedIDs, amendment.ID)
		}
		for index, pending := range f.enqueueAll(f.ctx, c, subjects...) {
			result, err := pending.Wait(f.ctx)
			require.NoError(t, err)
			require.Equal(t, subjects[index].ID, result.Decision.ClaimID)
		}
		require.Equal(t, expectedIDs, f.listAdmittedIDs())
		require.Less(t, batchCount.Load(), int64(len(subjects)/4))
		require.Less(t, largestBatch.Load(), int64(512<<10))

		history, err := c.GetHistory(f.ctx, "A~7")
		require.NoError(t, err)
		require.Len(t, history, len(expectedIDs))
		for index, result := range history {
			require.Equal(t, expectedIDs[index], result.Decision.ClaimID)
		}
		f.waitUntil(func() bool {
			waiterCount, _ := c.committees[0].Follower.InspectWaiters(claim.Digest{})
			return c.submitters[0].IsIdle() && waiterCount == 0
		})
	})
}

func TestMismatchRechainsInOrder(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		first, second := f.newClient(clientKey, Options{}), f.newClient(clientKey, Options{})
		f.decideClaim(first, newClaim("A"))
		recorder := itemRecorder{firstBatchNumber: 2}
		f.setScript(0, replicaCount, recorder.newScript())
		pendings := f.enqueueAll(f.ctx, first, newClaim("A~1"), newClaim("A~2"), newClaim("A~3"))
		f.waitUntil(func() bool { return len(recorder.listItems()) > 0 })
		firstSession := first.committees[0].Session
		f.setScript(0, replicaCount, interceptMethod("Submit", func(call scriptedCall) (any, error) {
			if call.request.(*wire.Item).GetSubmissions().Session == firstSession && len(f.listAdmittedIDs()) < 2 {
				return &wire.SubmitResponse{}, nil
			}
			return call.serve()
		}))
		f.decideClaim(second, newClaim("A~other"))
		for _, pending := range pendings {
			require.NoError(t, pending.WaitAdmitted())
		}
		require.Equal(t, []string{"A", "A~other", "A~1", "A~2", "A~3"}, f.listAdmittedIDs())
		require.Positive(t, f.countStatus(wire.AdmissionStatus_ADMISSION_STATUS_PREDECESSOR_MISMATCH))
	})
}

func TestWithheldSubmissionIsNeverAdmittedAfterALaterOne(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newClaim("A"))

		// Both amendments must be in one run, so both are prepared while no quorum responds.
		recorder := itemRecorder{firstBatchNumber: 2}
		f.setSilent(c, true)
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		pendings := f.enqueueAll(ctx, c, newClaim("A~1"), newClaim("A~2"))
		time.Sleep(time.Second)
		f.setScript(0, replicaCount, recorder.newScript())
		f.waitUntil(func() bool { return len(recorder.listItems()) > 0 })
		withheld := recorder.listItems()[0]
		require.Len(t, withheld.GetSubmissions().Submissions, 2)
		cancel()
		for _, pending := range pendings {
			require.ErrorIs(t, pending.WaitAdmitted(), ErrUnavailable)
		}

		// A resend of the batch can still be in transit, and must be withheld too.
		f.setScript(0, replicaCount, interceptMethod("Submit", func(call scriptedCall) (any, error) {
			if call.request.(*wire.Item).GetSubmissions().BatchNumber == withheld.GetSubmissions().BatchNumber {
				return &wire.SubmitResponse{}, nil
			}
			return call.serve()
		}))
		f.decideClaim(c, newClaim("A~3"))
		f.orderItem(withheld)
		// The retry makes the predecessor of A~2 the last submission of the history again.
		f.decideClaim(c, newClaim("A~1"))
		f.orderItem(withheld)
		require.Equal(t, []string{"A", "A~3", "A~1"}, f.listAdmittedIDs())
	})
}

func TestWaitThatReportsUnavailableEndsTheSubmission(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newClaim("A"))
		f.setScript(0, replicaCount, interceptMethod("Lookup", scriptedCall.stallCall))
		pending := f.enqueueAll(f.ctx, c, newClaim("A~1"))[0]
		expired, cancel := context.WithCancel(f.ctx)
		cancel()
		_, err := pending.Wait(expired)
		require.ErrorIs(t, err, ErrUnavailable)
		f.setScript(0, replicaCount, script{})
		f.decideClaim(c, newClaim("A~2"))
		require.Equal(t, []string{"A", "A~2"}, f.listAdmittedIDs())
	})
}

func TestDroppedOriginalDoesNotRefuseItsAmendments(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.setScript(0, replicaCount, interceptMethod("Submit", func(call scriptedCall) (any, error) {
			isFirstBatch := call.request.(*wire.Item).GetSubmissions().BatchNumber == 1
			if isFirstBatch && f.countStatus(wire.AdmissionStatus_ADMISSION_STATUS_UNKNOWN_ORIGINAL) == 0 {
				return &wire.SubmitResponse{}, nil
			}
			return call.serve()
		}))
		c := f.newClient(clientKey, Options{})
		var (
			subjects    []*claim.Claim
			expectedIDs []string
		)
		for index := range 12 {
			subject := newClaim(strings.TrimSuffix(fmt.Sprint("A~", index), "~0"))
			subject.Narrative = strings.Repeat("x", 60_000)
			subjects, expectedIDs = append(subjects, subject), append(expectedIDs, subject.ID)
		}
		// Without a quorum nothing is dispatched, so all the claims form one run of two batches.
		f.setSilent(c, true)
		pendings := f.enqueueAll(f.ctx, c, subjects...)
		time.Sleep(time.Second)
		f.setSilent(c, false)
		for _, pending := range pendings {
			require.NoError(t, pending.WaitAdmitted())
		}
		require.Equal(t, expectedIDs, f.listAdmittedIDs())
		require.Positive(t, f.countStatus(wire.AdmissionStatus_ADMISSION_STATUS_UNKNOWN_ORIGINAL))
	})
}

// setSilent stops or resumes the notifications of all nodes, and waits until c has noticed.
func (f *fixture) setSilent(c *Client, isSilent bool) {
	for _, n := range f.nodes {
		behavior := n.getScript()
		behavior.isWatchSilent = isSilent
		n.script.Store(&behavior)
	}
	f.waitUntil(func() bool { return c.IsReady() != isSilent })
}

func TestFaultyEntryNodesAreNotTriedAgain(t *testing.T) {
	t.Parallel()
	for name, misbehave := range map[string]func(scriptedCall) (any, error){
		"withhold": func(scriptedCall) (any, error) { return &wire.SubmitResponse{}, nil },
		"stall":    scriptedCall.stallCall,
		"refuse":   func(scriptedCall) (any, error) { return nil, errors.New("refused") },
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t)
				var callCount atomic.Int64
				f.setScript(0, faultLimit, interceptMethod("Submit", func(call scriptedCall) (any, error) {
					callCount.Add(1)
					return misbehave(call)
				}))
				c := f.newClient(clientKey, Options{})
				for index := range 40 {
					f.decideClaim(c, newClaim(fmt.Sprint("A", index)))
				}
				require.Positive(t, callCount.Load())
				require.LessOrEqual(t, callCount.Load(), int64(2*faultLimit))
			})
		})
	}
}

func TestForgedReceiptsProveNothing(t *testing.T) {
	t.Parallel()
	for _, forged := range []*wire.Receipt{
		{Status: wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED},
		{Status: wire.AdmissionStatus_ADMISSION_STATUS_CONTENT_CONFLICT},
		{Status: wire.AdmissionStatus_ADMISSION_STATUS_DUPLICATE, RecordIndex: new(uint64(99))},
	} {
		t.Run(forged.Status.String(), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t)
				c := f.newClient(clientKey, Options{})
				var recorder itemRecorder
				f.setScript(0, replicaCount, recorder.newScript())
				var forgedCount atomic.Int64
				liar := recorder.newScript()
				liar.editNotification = func(notification *wire.Notification) {
					forgedCount.Add(1)
					receipt := &wire.BatchReceipt{Session: c.committees[0].Session, BatchNumber: 1, Receipts: []*wire.Receipt{forged}}
					notification.Receipts = slices.Repeat([]*wire.BatchReceipt{receipt}, replicaCount)
					notification.CertifiedLogSize, notification.Epoch, notification.Headroom = 1<<60, 9, new(uint32(0))
				}
				f.setScript(0, faultLimit, liar)
				f.waitUntil(func() bool { return forgedCount.Load() > 2*faultLimit })
				pending := f.enqueueAll(f.ctx, c, newClaim("A"))[0]
				f.waitUntil(func() bool { return len(recorder.listItems()) > 1 })
				require.False(t, isResolved(pending))

				f.setScript(faultLimit, replicaCount, script{})
				result, err := pending.Wait(f.ctx)
				require.NoError(t, err)
				require.Equal(t, "A", result.Decision.ClaimID)
			})
		})
	}
}

func TestAdmissionNeedsAQuorumOfReceipts(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.setScript(0, faultLimit+1, script{editNotification: func(notification *wire.Notification) { notification.Receipts = nil }})
		pending := f.enqueueAll(f.ctx, f.newClient(clientKey, Options{}), newClaim("A"))[0]
		f.waitUntil(func() bool { return f.countStatus(wire.AdmissionStatus_ADMISSION_STATUS_DUPLICATE) > 0 })
		require.False(t, isResolved(pending))
		f.setScript(faultLimit, faultLimit+1, script{})
		_, err := pending.Wait(f.ctx)
		require.NoError(t, err)
	})
}

func TestFaultyLogSourcesAreReplaced(t *testing.T) {
	t.Parallel()
	editLog := func(edit func(*wire.CertifiedRecords)) func(scriptedCall) (any, error) {
		return editReplies(edit).intercept
	}
	for name, misbehave := range map[string]func(scriptedCall) (any, error){
		"stall": scriptedCall.stallCall,
		"change a record": editLog(func(reply *wire.CertifiedRecords) {
			reply.Ranges[0].Records[0] = bytes.Replace(reply.Ranges[0].Records[0], []byte("400000"), []byte("432500"), 1)
		}),
		"drop a signature": editLog(func(reply *wire.CertifiedRecords) {
			reply.Checkpoint = reply.Checkpoint[:bytes.LastIndex(reply.Checkpoint, []byte("— "))]
		}),
		"send no range":  editLog(func(reply *wire.CertifiedRecords) { reply.Ranges = nil }),
		"forge an epoch": editLog(func(reply *wire.CertifiedRecords) { reply.EpochCertificates = [][]byte{[]byte(`{"version":1}`)} }),
		"skip a record": func(call scriptedCall) (any, error) {
			call.request.(*wire.ReadLogRequest).FirstIndex++
			return call.serve()
		},
		"delay each reply below the hedge delay": func(call scriptedCall) (any, error) {
			defer time.Sleep(quorumclient.HedgeDelay * 3 / 4)
			return call.serve()
		},
		"send one record at a time": func(call scriptedCall) (any, error) {
			time.Sleep(quorumclient.HedgeDelay / 2)
			call.request.(*wire.ReadLogRequest).MaxCount = 1
			return call.serve()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t)
				var callCount atomic.Int64
				f.setScript(0, faultLimit, interceptMethod("ReadLog", func(call scriptedCall) (any, error) {
					callCount.Add(1)
					return misbehave(call)
				}))
				c := f.newClient(clientKey, Options{})
				var subjects []*claim.Claim
				for index := range 100 {
					subjects = append(subjects, newClaim(fmt.Sprint("A", index)))
				}
				for _, pending := range f.enqueueAll(f.ctx, c, subjects...) {
					result, err := pending.Wait(f.ctx)
					require.NoError(t, err)
					require.NoError(t, f.verifier.VerifyResult(result))
					require.Equal(t, int64(400_000), *result.Decision.PayoutCents)
				}
				for index := range 20 {
					f.decideClaim(c, newClaim(fmt.Sprint("B", index)))
				}
				require.Positive(t, callCount.Load())
				require.Less(t, callCount.Load(), int64(12))
			})
		})
	}
}

func TestWaitersSurviveAFullRestart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.holdVotes()
		admitted, err := c.Submit(f.ctx, newClaim("A"))
		require.NoError(t, err)
		for _, n := range f.nodes {
			n.stopServer()
		}
		pendings := append(f.enqueueAll(f.ctx, c, newClaim("A~1"), newClaim("B")), admitted)
		f.waitUntil(func() bool { return !c.IsReady() })
		f.releaseVotes()
		for _, n := range f.nodes[faultLimit:] {
			n.startServer()
		}
		for _, pending := range pendings {
			_, err := pending.Wait(f.ctx)
			require.NoError(t, err)
		}
	})
}

func TestOverloadIsReportedBeforeSigning(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{MaxInFlightCount: 2})
		f.holdVotes()
		submitClaim := func(claimID string) error {
			_, err := c.Submit(f.ctx, newClaim(claimID))
			return err
		}
		require.NoError(t, submitClaim("A"))
		f.setScript(0, faultLimit+1, script{editNotification: func(notification *wire.Notification) { notification.Headroom = new(uint32(0)) }})
		f.waitUntil(func() bool { return c.submitters[0].IsOverloaded(0) })
		require.ErrorIs(t, submitClaim("B"), ErrOverloaded)
		require.ErrorIs(t, submitClaim("A~1"), ErrOverloaded)
		require.NoError(t, submitClaim("A"), "a duplicate in flight is admitted, so it cannot be called not admitted")

		f.setScript(0, replicaCount, script{})
		f.waitUntil(func() bool { return !c.submitters[0].IsOverloaded(0) })
		require.NoError(t, submitClaim("C"))
		require.ErrorIs(t, submitClaim("D"), ErrOverloaded)
		require.Equal(t, []string{"A", "C"}, f.listAdmittedIDs())
	})
}

func TestUnadmittedClaimsAreBounded(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for _, options := range []Options{{MaxUnadmittedCount: 2}, {MaxUnadmittedBytes: 3000}} {
			f := newFixture(t)
			var recorder itemRecorder
			f.setScript(0, replicaCount, recorder.newScript())
			c := f.newClient(clientKey, options)
			pendings := f.enqueueAll(f.ctx, c, newClaim("A"), newClaim("B"))
			_, err := c.Enqueue(f.ctx, newClaim("C"))
			require.ErrorIs(t, err, ErrOverloaded)

			f.waitUntil(func() bool { return len(recorder.listItems()) > 0 })
			_, err = c.Enqueue(f.ctx, newClaim("A"))
			require.ErrorIs(t, err, ErrUnavailable, "signed bytes of A have left")
			require.NoError(t, c.Close())
			for _, pending := range pendings {
				require.ErrorIs(t, pending.WaitAdmitted(), ErrUnavailable)
			}
		}
	})
}

func TestLedgerThatStaysFullRefusesASubmission(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newCustomFixture(t, 1, ledger.Options{MaxOpenTallies: 1})
		f.holdVotes()
		c := f.newClient(clientKey, Options{})
		require.NoError(t, f.enqueueAll(f.ctx, c, newClaim("A"))[0].WaitAdmitted())
		ctx, cancel := context.WithTimeout(f.ctx, 9*time.Second)
		defer cancel()
		err := f.enqueueAll(ctx, c, newClaim("B"))[0].WaitAdmitted()
		require.Error(t, err)
		require.Positive(t, f.countStatus(wire.AdmissionStatus_ADMISSION_STATUS_LEDGER_FULL))
		require.Equal(t, []string{"A"}, f.listAdmittedIDs())
		knownissue.ExpectFailure(t, "long-expiry-hides-overload.md", func(t testing.TB) { require.ErrorIs(t, err, ErrOverloaded) })
	})
}

func TestFullLedgerDelaysASubmission(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newCustomFixture(t, 1, ledger.Options{MaxOpenTallies: 1})
		f.holdVotes()
		pendings := f.enqueueAll(f.ctx, f.newClient(clientKey, Options{}), newClaim("A"), newClaim("A~1"), newClaim("A~2"))
		f.waitUntil(func() bool { return f.countStatus(wire.AdmissionStatus_ADMISSION_STATUS_LEDGER_FULL) > 1 })
		f.releaseVotes()
		for _, pending := range pendings {
			require.NoError(t, pending.WaitAdmitted())
		}
		require.Equal(t, []string{"A", "A~1", "A~2"}, f.listAdmittedIDs())
	})
}
