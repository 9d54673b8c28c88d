package archive

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/verify"
)

func TestExtentRoundTripsOnlyWithItsKey(t *testing.T) {
	bundle := &verify.AuditBundle{Version: 2, Votes: make([]verify.AuditVote, 4), Policy: []byte(`{"a":1}`)}
	for index := range bundle.Votes {
		bundle.Votes[index].Proof.Item = wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: &wire.Vote{Verdict: 1}}})
	}
	bundle.Votes[0].SetRationale([]byte(strings.Repeat("a readable reply ", 1000)))
	bundle.Votes[1].SetRationale([]byte{0xff})
	bundle.Votes[2].SetRationale([]byte{})
	sealed, key, err := SealExtent(bundle)
	require.NoError(t, err)
	require.Less(t, len(sealed), 1000)
	opened, err := openExtent(sealed, key)
	require.NoError(t, err)
	require.Empty(t, opened.Policy)
	for index, vote := range bundle.Votes {
		require.Equal(t, vote.Rationale, opened.Votes[index].Rationale)
		require.Equal(t, vote.RationaleBytes, opened.Votes[index].RationaleBytes)
	}
	_, otherKey, err := SealExtent(bundle)
	require.NoError(t, err)
	_, err = openExtent(sealed, otherKey)
	require.Error(t, err)
}
