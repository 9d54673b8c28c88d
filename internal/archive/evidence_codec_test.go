package archive

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/verify"
)

func newBundle(claimID string, rationales ...[]byte) *verify.AuditBundle {
	bundle := &verify.AuditBundle{Version: 2, Votes: make([]verify.AuditVote, len(rationales)), Policy: []byte(`{"a":1}`)}
	bundle.Result.Decision.ClaimID = claimID
	for index, rationale := range rationales {
		bundle.Votes[index].Proof.Item = wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: &wire.Vote{Verdict: 1}}})
		if rationale != nil {
			bundle.Votes[index].SetRationale(rationale)
		}
	}
	return bundle
}

func TestExtentRoundTripsOnlyWithItsKey(t *testing.T) {
	var compressor Compressor
	bundle := newBundle("A", []byte(strings.Repeat("a readable reply ", 1000)), []byte{0xff}, []byte{}, nil)
	sealed, key, _, err := compressor.AppendExtent(nil, bundle)
	require.NoError(t, err)
	require.Less(t, len(sealed), 1000)
	opened, err := openExtent(sealed, key, nil, WithRationales, nil)
	require.NoError(t, err)
	require.Empty(t, opened.Policy)
	for index, vote := range bundle.Votes {
		require.Equal(t, vote.Rationale, opened.Votes[index].Rationale)
		require.Equal(t, vote.RationaleBytes, opened.Votes[index].RationaleBytes)
	}
	_, otherKey, _, err := compressor.AppendExtent(nil, bundle)
	require.NoError(t, err)
	_, err = openExtent(sealed, otherKey, nil, WithRationales, nil)
	require.Error(t, err)
}

func TestExtentWithoutRationalesDecodesOnlyItsStart(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateText := func(wordCount int) (text []byte) {
		for range wordCount {
			text = fmt.Appendf(text, " w%x", random.IntN(2000)*7919)
		}
		return text
	}
	encoder, stored := codec.BuildDictionary(generateText(20_000))
	encoder.Locator.Segment, encoder.SegmentByteLimit = 1, math.MaxInt
	for _, narrativeWordCount := range []int{10, 7000} {
		bundle := newBundle("A", generateText(30_000), generateText(30_000))
		bundle.Claim = &claim.Claim{Narrative: string(generateText(narrativeWordCount))}
		content, err := appendContent(nil, bundle)
		require.NoError(t, err)
		compressContent(content, &Dictionary{encoder: encoder}, func(compressed []byte) {
			whole, err := decompressContent(compressed, stored, WithRationales, nil)
			require.NoError(t, err)
			require.Equal(t, content, whole)
			prefix, err := decompressContent(compressed, stored, WithoutRationales, nil)
			require.NoError(t, err)
			require.Equal(t, content[:len(prefix)], prefix)
			require.Greater(t, len(prefix), len(bundle.Claim.Narrative))
			require.Less(t, len(prefix), len(content)/3)
		})
	}
}

func TestDictionaryHoldsNoWordOfASingleHistory(t *testing.T) {
	var compressor Compressor
	random := rand.New(rand.NewPCG(1, 2))
	generateText := func(name string) (text []byte) {
		for range 3000 {
			text = fmt.Appendf(text, " w%x", random.IntN(2000)*7919)
		}
		return append(text, " "+name+" ends the text."...)
	}
	for amendment := range 10 {
		_, _, _, err := compressor.AppendExtent(nil, newBundle(fmt.Sprint("A~", amendment+1), generateText("Zelda"), generateText("Zelda")))
		require.NoError(t, err)
	}
	for history := 1; ; history++ {
		require.LessOrEqual(t, history, sampleHistoryCount)
		bundle := newBundle(fmt.Sprint("B", history), generateText("Common"))
		sealed, key, dictionary, err := compressor.AppendExtent(nil, bundle)
		require.NoError(t, err)
		if dictionary != nil {
			require.Contains(t, string(dictionary.Stored), "Common")
			require.NotContains(t, string(dictionary.Stored), "Zelda")
			opened, err := openExtent(sealed, key, dictionary.Stored, WithRationales, nil)
			require.NoError(t, err)
			require.Equal(t, bundle.Votes[0].Rationale, opened.Votes[0].Rationale)
			return
		}
	}
}

func TestExtentYieldsNothingThatExceedsTheBoundsOfAReply(t *testing.T) {
	bundle := newBundle("A", make([]byte, claim.MaxReplyBytes), make([]byte, claim.MaxReplyBytes+1), []byte("reply"))
	bundle.Votes[2].Late = true
	bundle.Votes[2].Proof.Item = wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: &wire.Vote{ModelName: strings.Repeat("x", 1<<20)}}})
	sealed, key, _, err := new(Compressor).AppendExtent(nil, bundle)
	require.NoError(t, err)
	opened, err := openExtent(sealed, key, nil, WithRationales, nil)
	require.NoError(t, err)
	require.Len(t, opened.Votes, 2)
	require.NotNil(t, opened.Votes[0].Rationale)
	require.Nil(t, opened.Votes[1].Rationale)
}
