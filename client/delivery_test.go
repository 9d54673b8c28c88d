package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverdueDeliveryIsResentOnlyOnEvidenceOfLoss(t *testing.T) {
	const timeout = time.Hour
	sendTime := time.Now().Add(-timeout)
	b := &submitter{}
	require.True(t, b.claimResend(sendTime, timeout), "the first overdue delivery of a stall is the probe")
	require.False(t, b.claimResend(sendTime, timeout), "the others wait for the probe")

	b.recordAdmission(sendTime, sendTime)
	require.False(t, b.claimResend(sendTime, timeout), "a delivery of the same age was only queued")
	require.True(t, b.claimResend(sendTime.Add(-maxQueuedTimeouts*timeout), timeout), "the wait is bounded")

	b.recordAdmission(sendTime, time.Now())
	require.True(t, b.claimResend(sendTime, timeout), "a later send has overtaken the delivery")
}
