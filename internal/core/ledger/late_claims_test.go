package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAbortWhoseClaimIsLostTakesItFromItsRetry(t *testing.T) {
	f := newFixture(t, Options{})
	abortIndex := f.decideWithoutTally("A", fourApprove)
	subject := f.getLateAttempt(abortIndex).Subject
	f = f.startEmptyPeer()
	require.Nil(t, f.getLateAttempt(abortIndex))
	f.decideWithoutTally("A", "AAAAAAAAAAAAA")
	require.Equal(t, subject, f.getLateAttempt(abortIndex).Subject)
}
