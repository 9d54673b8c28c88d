package codec

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemoveRepliesKeepsTheEqualReplyToAnotherClaim(t *testing.T) {
	equal, other := []byte("equal reply"), []byte("other reply")
	first, second := ErasedReply{sha256.Sum256(equal), []byte("A")}, ErasedReply{sha256.Sum256(other), []byte("B")}
	removeInOrder := func(replies ...ErasedReply) [][]byte {
		texts := [][]byte{other, equal, equal}
		for _, reply := range replies {
			texts, _ = RemoveReplies(texts, []ErasedReply{reply})
		}
		return texts
	}
	remaining := removeInOrder(first, second, first)
	require.Equal(t, removeInOrder(second, first), remaining)
	require.Equal(t, 1, bytes.Count(bytes.Join(remaining, nil), []byte(" reply")))
	require.Contains(t, remaining, equal)
}

func TestDictionaryOmitsTheWordsOfASingleHistory(t *testing.T) {
	var replies [][]byte
	for index := range 20 {
		name := map[bool]string{true: "Okonkwo", false: fmt.Sprint("N", index)}[index < MinTokenReplyCount-1]
		replies = append(replies, bytes.Repeat(fmt.Appendf(nil, "The insured %s filed a claim. ", name), 50))
	}
	_, stored := BuildDictionary(replies...)
	require.Contains(t, string(stored), " insured")
	require.NotContains(t, string(stored), "Okonkwo")
}
