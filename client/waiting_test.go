package client

import (
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/client/internal/submission"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// reportCapacity lets all replicas report capacity for attemptCount attempts, and then waits for a second.
func (f *fixture) reportCapacity(attemptCount, waitWatermark uint64) {
	f.mutex.Lock()
	report := &wire.Report{AdmissionLimit: new(f.ledger.GetAdmissionCount() + attemptCount), WaitWatermark: waitWatermark}
	f.commitLocked(slices.Repeat([][][]byte{{wire.Encode(&wire.Item{Kind: &wire.Item_Report{Report: report}})}}, replicaCount))
	f.mutex.Unlock()
	time.Sleep(time.Second)
}

func TestRejectedClaimIsRefusedWithItsSuccessors(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.reportCapacity(0, 0)
		pendings := f.enqueueAll(f.ctx, c, newClaim("A"), newClaim("A~1"), newClaim("A~2"))
		time.Sleep(5 * time.Second)
		require.False(t, isResolved(pendings[0]))
		require.Zero(t, f.countStatus(wire.AdmissionStatus_ADMISSION_STATUS_STILL_WAITING), "a waiting claim is not sent again")

		f.reportCapacity(1, 0)
		require.NoError(t, pendings[0].WaitAdmitted())
		pendings = append(pendings, f.enqueueAll(f.ctx, c, newClaim("A~3"))...)
		f.reportCapacity(0, math.MaxUint64)
		f.reportCapacity(100, 0)
		for _, pending := range pendings[1:] {
			require.ErrorIs(t, pending.WaitAdmitted(), ErrOverloaded)
		}
		require.Equal(t, []string{"A"}, f.listAdmittedIDs())
		f.decideClaim(c, newClaim("A~1"))
	})
}

func TestLostReceiptsOfAWaitingClaimAreReplaced(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.reportCapacity(0, 0)
		pending := f.enqueueAll(f.ctx, c, newClaim("A"))[0]
		time.Sleep(time.Second)
		f.setScript(0, replicaCount, script{editNotification: func(notification *wire.Notification) { notification.Receipts = nil }})
		f.reportCapacity(1, 0)
		f.setScript(0, replicaCount, script{})
		require.NoError(t, pending.WaitAdmitted())
	})
}

// A voter that is promoted while a claim waits has no session of its client yet, and so sends no receipt.
func TestAdmissionWithReceiptsOfLessThanAQuorumIsConfirmedPromptly(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.reportCapacity(0, 0)
		pending := f.enqueueAll(f.ctx, c, newClaim("A"))[0]
		time.Sleep(time.Second)
		f.setScript(0, faultLimit+1, script{editNotification: func(notification *wire.Notification) { notification.Receipts = nil }})
		f.reportCapacity(1, 0)
		f.setScript(0, replicaCount, script{})
		start := time.Now()
		require.NoError(t, pending.WaitAdmitted())
		require.Less(t, time.Since(start), submission.WaitingResendTimeout/2)
	})
}

func TestFaultyNodesCannotFakeAWaitOrAReturn(t *testing.T) {
	for _, forged := range []wire.AdmissionStatus{wire.AdmissionStatus_ADMISSION_STATUS_WAITING, wire.AdmissionStatus_ADMISSION_STATUS_REJECTED} {
		t.Run(forged.String(), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t)
				c := f.newClient(clientKey, Options{})
				var recorder itemRecorder
				f.setScript(0, faultLimit+1, recorder.newScript())
				liar := recorder.newScript()
				liar.editNotification = func(notification *wire.Notification) {
					for _, index := range []uint32{0, 0, 0, 1, math.MaxUint32} {
						notification.Receipts = append(notification.Receipts, &wire.BatchReceipt{
							Session: c.committees[0].Session, BatchNumber: 1, Receipts: []*wire.Receipt{{Status: forged}}, SubmissionIndexes: []uint32{index},
						})
					}
				}
				f.setScript(0, faultLimit, liar)
				start := time.Now()
				f.decideClaim(c, newClaim("A"))
				require.Less(t, time.Since(start), submission.WaitingResendTimeout/2)
			})
		})
	}
}

func TestRefusedDeliveryBacksOff(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		var callCount atomic.Int64
		f.setScript(0, replicaCount, interceptMethod("Submit", func(scriptedCall) (any, error) {
			callCount.Add(1)
			return nil, status.Error(codes.ResourceExhausted, "the node is overloaded")
		}))
		pending := f.enqueueAll(f.ctx, c, newClaim("A"))[0]
		time.Sleep(5 * time.Second)
		require.LessOrEqual(t, callCount.Load(), int64(13))
		f.setScript(0, replicaCount, script{})
		require.NoError(t, pending.WaitAdmitted())
	})
}
