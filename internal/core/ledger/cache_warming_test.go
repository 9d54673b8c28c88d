package ledger

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// warmTallies changes no result, so no other test would detect a renumbered field.
func TestSubjectIsTheFirstFieldOfAnEncodedVote(t *testing.T) {
	vote := &wire.Vote{Subject: bytes.Repeat([]byte{7}, 32), Verdict: 1, PayoutCents: 500, ReasonCodes: []string{"COVERED_LOSS"}}
	item := wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: vote}})
	require.Equal(t, vote.Subject, getFirstField(getFirstField(item)))
}
