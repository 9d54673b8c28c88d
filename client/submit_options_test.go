package client

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/submission"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func withBulk(ctx context.Context) context.Context {
	return WithSubmitOptions(ctx, SubmitOptions{IsBulk: true})
}

func withPredecessor(ctx context.Context, claimID string) context.Context {
	return WithSubmitOptions(ctx, SubmitOptions{PredecessorID: claimID})
}

func (f *fixture) enqueueBulkClaims(ctx context.Context, c *Client, count int) (pendings []*Pending) {
	for index := range count {
		pendings = append(pendings, f.enqueueAll(withBulk(ctx), c, newClaim(fmt.Sprint("B", index)))...)
	}
	return pendings
}

// reportBulkCapacity lets all replicas report ample live capacity, and then waits for 200 ms.
func (f *fixture) reportBulkCapacity(bulkAttemptCount uint64) {
	f.mutex.Lock()
	report := &wire.Report{AdmissionLimit: new(uint64(math.MaxUint32)), BulkAdmissionLimit: f.ledger.GetAdmissionCount() + bulkAttemptCount}
	f.commitLocked(slices.Repeat([][][]byte{{wire.Encode(&wire.Item{Kind: &wire.Item_Report{Report: report}})}}, replicaCount))
	f.mutex.Unlock()
	time.Sleep(200 * time.Millisecond)
}

func TestBulkBacklogWaitsInTheClientAndDelaysNoLiveClaim(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const bulkCount = 200
		f := newFixture(t)
		c := f.newClient(clientKey, Options{MaxUnadmittedCount: bulkCount})
		f.reportBulkCapacity(0)
		pendings := f.enqueueBulkClaims(t.Context(), c, bulkCount)
		time.Sleep(3 * time.Second)
		require.Equal(t, submission.MinBulkWindow, f.countStatus(wire.AdmissionStatus_ADMISSION_STATUS_WAITING))

		start := time.Now()
		f.decideClaim(c, newClaim("L"))
		require.Less(t, time.Since(start), 500*time.Millisecond)

		f.reportCapacity(100, math.MaxUint64)
		require.Equal(t, submission.MinBulkWindow, f.countStatus(wire.AdmissionStatus_ADMISSION_STATUS_REJECTED))
		for range bulkCount / 10 {
			f.reportBulkCapacity(10)
		}
		require.Len(t, f.listAdmittedIDs(), 1+bulkCount, "all bulk capacity is used")
		for _, pending := range pendings {
			require.NoError(t, pending.WaitAdmitted())
		}
	})
}

func TestBulkClaimsLeaveHalfOfTheSendWindow(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		var recorder itemRecorder
		f.setScript(0, replicaCount, recorder.newScript())
		for index := range submission.MinBulkWindow {
			large := newClaim(fmt.Sprint("B", index))
			large.Narrative = strings.Repeat("x", 50_000)
			f.enqueueAll(withBulk(f.ctx), c, large)
		}
		time.Sleep(time.Second)
		countSentClaims := func() int {
			sentClaims := map[string]bool{}
			for _, item := range recorder.listItems() {
				for _, sent := range item.GetSubmissions().Submissions {
					sentClaims[string(sent.Claim)] = true
				}
			}
			return len(sentClaims)
		}
		require.Equal(t, 3, countSentClaims())
		f.enqueueAll(f.ctx, c, newClaim("A"))
		time.Sleep(100 * time.Millisecond)
		require.Equal(t, 4, countSentClaims())
	})
}

func TestBulkClaimIsRefusedBeforeItsDeadline(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.reportBulkCapacity(0)
		ctx, cancel := context.WithTimeout(f.ctx, submission.BulkDeadlineMargin+4*time.Second)
		defer cancel()
		pendings := f.enqueueBulkClaims(ctx, c, 2*submission.MinBulkWindow)
		time.Sleep(5 * time.Second)
		f.reportCapacity(100, math.MaxUint64)
		for _, pending := range pendings {
			require.ErrorIs(t, pending.WaitAdmitted(), ErrOverloaded)
		}
		f.reportBulkCapacity(100)
		require.Empty(t, f.listAdmittedIDs())
	})
}

func TestLiveAmendmentPromotesItsQueuedBulkOriginal(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.reportBulkCapacity(0)
		f.enqueueBulkClaims(f.ctx, c, 50)
		time.Sleep(time.Second)
		f.decideClaim(c, newClaim("B49~1"))
		require.Equal(t, []string{"B49", "B49~1"}, f.listAdmittedIDs())
	})
}

func runUnderRules4And5(t *testing.T, test func(*testing.T, *fixture)) {
	for _, version := range []uint32{4, 5} {
		t.Run(fmt.Sprint("rules ", version), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				test(t, newConfiguredFixture(t, 1, replicaCount, ledger.Options{}, func(config *cluster.Config) { config.RulesVersion = version }))
			})
		})
	}
}

func TestAmendmentsFollowTheirNamedPredecessorsInAnyOrderOfCalls(t *testing.T) {
	runUnderRules4And5(t, func(t *testing.T, f *fixture) {
		clients := []*Client{f.newClient(clientKey, Options{}), f.newClient(clientKey, Options{})}
		claimIDs := []string{"", "A", "A~e", "A~d", "A~c", "A~b", "A~a"}
		var calls errgroup.Group
		for index := len(claimIDs) - 1; index > 0; index-- {
			calls.Go(func() error {
				ctx := WithSubmitOptions(f.ctx, SubmitOptions{PredecessorID: claimIDs[index-1], IsBulk: index%3 == 0})
				_, err := clients[index/2%2].Submit(ctx, newClaim(claimIDs[index]))
				return err
			})
			time.Sleep(300 * time.Millisecond)
		}
		require.NoError(t, calls.Wait())
		require.Equal(t, claimIDs[1:], f.listAdmittedIDs())
	})
}

func TestUnknownPredecessorRefusesOnlyANewClaim(t *testing.T) {
	runUnderRules4And5(t, func(t *testing.T, f *fixture) {
		c := f.newClient(clientKey, Options{})
		for _, missingID := range []string{"A", "A~1"} {
			_, err := c.Submit(withPredecessor(f.ctx, missingID), newClaim("A~2"))
			require.Equal(t, &ConflictError{Code: CodeUnknownPredecessor}, err)
			f.decideClaim(c, newClaim(missingID))
		}
		_, err := c.Decide(withPredecessor(f.ctx, "A~9"), newClaim("A~1"))
		require.NoError(t, err)
		_, err = c.SubmitAmendments(withPredecessor(f.ctx, "A~1"), []*claim.Claim{newClaim("A~2"), newClaim("A~1"), newClaim("A~3")})
		require.NoError(t, err)
		require.Equal(t, []string{"A", "A~1", "A~2", "A~3"}, f.listAdmittedIDs())
	})
}

// An entry node withholds the batch of the predecessor, and orders it and the first copy of its successor later.
func TestUnknownPredecessorIsNoRefusalWhileASignedCopyCanFollowThatPredecessor(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newClaim("A"))
		first, second := newClaim("A~1"), newClaim("A~2")
		first.Narrative, second.Narrative = strings.Repeat("x", submission.MaxBatchBytes/2), strings.Repeat("y", submission.MaxBatchBytes/2)
		var recorder itemRecorder
		recordItem := recorder.newScript().intercept
		f.setScript(0, replicaCount, interceptMethod("Submit", func(call scriptedCall) (any, error) {
			if reply, err := recordItem(call); bytes.Contains(wire.Encode(call.request.(*wire.Item)), []byte(first.Narrative)) {
				return reply, err
			}
			return call.serve()
		}))
		firstContext, cancelFirst := context.WithTimeout(f.ctx, time.Second)
		defer cancelFirst()
		f.enqueueAll(firstContext, c, first)
		err := f.enqueueAll(withPredecessor(f.ctx, first.ID), c, second)[0].WaitAdmitted()
		require.Equal(t, []string{"A"}, f.listAdmittedIDs())

		f.mutex.Lock()
		for _, item := range slices.Concat(recorder.listItems(), recorder.listItems()) {
			f.commitLocked([][][]byte{{wire.Encode(item)}})
		}
		f.mutex.Unlock()
		require.Equal(t, []string{"A", "A~1", "A~2"}, f.listAdmittedIDs())
		require.ErrorIs(t, err, ErrUnavailable)
	})
}
