package client

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// setProvenHeadroom makes the first nodeCount nodes report headroom, and waits for their reports.
func (f *fixture) setProvenHeadroom(nodeCount int, behavior script, headroom uint32) {
	behavior.editNotification = func(notification *wire.Notification) { notification.ProvenHeadroom = &headroom }
	f.setScript(0, nodeCount, behavior)
	time.Sleep(time.Second)
}

func TestHeldClaimsAreAdmittedOrRefusedUnsigned(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.holdVotes()
		f.setProvenHeadroom(faultLimit, script{}, 0)
		_, err := c.Submit(f.ctx, newClaim("A"))
		require.NoError(t, err, "f nodes cannot hold a claim")

		f.setProvenHeadroom(faultLimit+1, script{}, 0)
		_, err = c.Submit(f.ctx, newClaim("A"))
		require.NoError(t, err, "a duplicate in flight is not held")
		for _, pending := range f.enqueueAll(f.ctx, c, newClaim("B"), newClaim("A~1"), newClaim("A~2")) {
			require.ErrorIs(t, pending.WaitAdmitted(), ErrOverloaded)
		}

		pendings := f.enqueueAll(f.ctx, c, newClaim("C"), newClaim("C~1"))
		time.Sleep(holdTimeout / 2)
		require.Equal(t, []string{"A"}, f.listAdmittedIDs())
		f.setProvenHeadroom(faultLimit+1, script{}, 1)
		for _, pending := range pendings {
			require.NoError(t, pending.WaitAdmitted())
		}
		require.Equal(t, []string{"A", "C", "C~1"}, f.listAdmittedIDs())
	})
}

func TestSlowestNodeHoldsClaimsWhileFNodesAreDown(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.setScript(replicaCount-faultLimit, replicaCount, script{isWatchSilent: true})
		c := f.newClient(clientKey, Options{})
		f.setProvenHeadroom(1, script{}, 0)
		_, err := c.Submit(f.ctx, newClaim("A"))
		require.ErrorIs(t, err, ErrOverloaded)
	})
}

func TestStalledAdmissionRefusesNoHeldClaim(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		var recorder itemRecorder
		f.setProvenHeadroom(replicaCount, recorder.newScript(), 1)
		pendings := f.enqueueAll(f.ctx, c, newClaim("A"), newClaim("B"))
		time.Sleep(2 * holdTimeout)
		require.NotEmpty(t, recorder.listItems())
		for _, item := range recorder.listItems() {
			require.EqualValues(t, 1, item.GetSubmissions().BatchNumber)
			require.Len(t, item.GetSubmissions().Submissions, 1)
		}
		f.setProvenHeadroom(replicaCount, script{}, 1)
		for _, pending := range pendings {
			require.NoError(t, pending.WaitAdmitted())
		}
	})
}

func TestBurstBeyondTheRateOfOrderingIsRefusedUnsigned(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.holdVotes()
		f.setScript(0, replicaCount, interceptMethod("Submit", func(call scriptedCall) (any, error) {
			time.Sleep(maxAdmissionLatency + 200*time.Millisecond)
			return call.serve()
		}))
		_, err := c.Submit(f.ctx, newClaim("A"))
		require.NoError(t, err)
		// The delivery records its latency on another goroutine, which Submit does not wait for.
		synctest.Wait()
		var burst []*claim.Claim
		for index := range smallBacklogCount + 3*minSendWindow {
			burst = append(burst, newClaim(fmt.Sprint("B", index)))
		}
		for index, pending := range f.enqueueAll(f.ctx, c, burst...) {
			if err := pending.WaitAdmitted(); index < 2*minSendWindow {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, ErrOverloaded)
			}
		}
		time.Sleep(2 * maxAdmissionLatency)
		require.Len(t, f.listAdmittedIDs(), 1+2*minSendWindow)
	})
}

func TestOnlyHeldOriginalsAreAnnouncedAndWithoutASignature(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		_, err := c.Submit(f.ctx, newClaim("B"))
		require.NoError(t, err)
		announcements := make(chan *wire.SubmissionBatch, 2*replicaCount)
		f.setProvenHeadroom(replicaCount, interceptMethod("Announce", func(call scriptedCall) (any, error) {
			announcements <- call.request.(*wire.SubmissionBatch)
			return &wire.SubmitResponse{}, nil
		}), 0)
		for _, pending := range f.enqueueAll(f.ctx, c, newClaim("A"), newClaim("B~1")) {
			require.ErrorIs(t, pending.WaitAdmitted(), ErrOverloaded)
		}
		require.Len(t, announcements, replicaCount)
		expected := &wire.SubmissionBatch{Submissions: []*wire.Submission{{Claim: newClaim("A").WithDefaultAttempt().Encode()}}}
		require.True(t, expected.EqualVT(<-announcements))
	})
}

func TestSendWindowFollowsOnlyASlowAdmissionOfMuchWork(t *testing.T) {
	const usualLatency = 200 * time.Millisecond
	for name, test := range map[string]struct {
		admittedCount, unadmittedCount, expectedSize int
		latency                                      time.Duration
	}{
		"burst on a fast link": {384, 1600, 0, 500 * time.Millisecond},
		"burst on a slow link": {384, 1600, 192, time.Second},
		"high rate":            {10_000, 10_000, 0, time.Second},
		"one delayed claim":    {10, 1, 0, time.Second},
		"overload":             {1000, 1000, 500, 4 * time.Second},
		"outage":               {384, 1600, 0, time.Minute},
	} {
		b := &submitter{unadmittedCount: test.unadmittedCount, window: sendWindow{admittedCount: test.admittedCount}}
		b.resizeWindow(&delivery{usualLatency: usualLatency}, test.latency)
		require.Equal(t, test.expectedSize, b.window.size, name)
		require.Equal(t, test.expectedSize == 0, b.window.endTime.IsZero(), name)
	}
}

// The headroom follows that of healthy nodes with default settings, which the voter's tests pin.
func TestFirstBurstAtPeakIsNeverRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.holdVotes()
		provenTime := time.Now().Add(2 * time.Second)
		behavior := interceptMethod("Submit", func(call scriptedCall) (any, error) {
			time.Sleep(300 * time.Millisecond)
			return call.serve()
		})
		var admittedCount atomic.Int64
		behavior.editNotification = func(notification *wire.Notification) {
			for _, receipt := range notification.Receipts {
				admittedCount.Add(int64(len(receipt.Receipts)))
			}
			limit := int64(384)
			if time.Now().After(provenTime) {
				limit = 2400
			}
			notification.ProvenHeadroom = new(uint32(max(0, limit-admittedCount.Load()/replicaCount)))
		}
		f.setScript(0, replicaCount, behavior)
		time.Sleep(time.Second)
		var burst []*claim.Claim
		for index := range 2000 {
			burst = append(burst, newClaim(fmt.Sprint("B", index)))
		}
		for _, pending := range f.enqueueAll(f.ctx, c, burst...) {
			require.NoError(t, pending.WaitAdmitted())
		}
		require.WithinRange(t, time.Now(), provenTime, provenTime.Add(time.Second))
	})
}
