package submission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverdueDeliveryIsResentOnlyOnEvidenceOfLoss(t *testing.T) {
	const timeout = time.Hour
	sendTime := time.Now().Add(-timeout)
	b := &Submitter{}
	require.True(t, b.tryReserveResend(sendTime, timeout), "the first overdue delivery of a stall is the probe")
	require.False(t, b.tryReserveResend(sendTime, timeout), "the others wait for the probe")
	oldSendTime := sendTime.Add(-maxQueuedTimeouts * timeout)
	require.False(t, b.tryReserveResend(oldSendTime, timeout), "a long stall queues no second copy of a delivery")

	b.recordAdmission(&delivery{}, sendTime, sendTime)
	b.lastProbeTime = oldSendTime
	require.False(t, b.tryReserveResend(sendTime, timeout), "a delivery of the same age was only queued")
	require.True(t, b.tryReserveResend(oldSendTime, timeout), "the wait is bounded")

	b.recordAdmission(&delivery{}, sendTime, time.Now())
	require.True(t, b.tryReserveResend(sendTime, timeout), "a later send has overtaken the delivery")
}
