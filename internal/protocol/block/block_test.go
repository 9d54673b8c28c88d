package block_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

func newCommittee(origin string) (*cluster.Membership, []ed25519.PrivateKey) {
	committee := simkeys.NewCommittee(origin, 4)
	return committee.Membership, committee.Keys
}

func newDraft() block.Draft {
	return block.Draft{
		Round: 5, Author: 1, Incarnation: 7, Watermark: 9, Items: [][]byte{[]byte("first"), {}, []byte("third")},
		Parents: []replicaset.Set{0b0111, 0, 0b1000},
	}
}

func TestParseRejectsEveryChangedByte(t *testing.T) {
	membership, keys := newCommittee("origin")
	signed := block.Sign(newDraft(), membership, keys[1])
	parsed, err := block.Parse(signed.Encoded, membership)
	require.NoError(t, err)
	require.Equal(t, signed.Reference, parsed.Reference)
	require.Equal(t, newDraft().Parents, parsed.Parents)
	for index := range signed.Encoded {
		changed := slices.Clone(signed.Encoded)
		changed[index] ^= 1
		_, err := block.Parse(changed, membership)
		require.Error(t, err, "byte %d", index)
	}
}

func TestParseRejectsInvalidBlocks(t *testing.T) {
	membership, keys := newCommittee("origin")
	for expected, change := range map[string]func(*block.Draft){
		"round 0":              func(d *block.Draft) { d.Round, d.Parents = 0, nil },
		"a quorum is 3":        func(d *block.Draft) { d.Parents[0] = 0b0011 },
		"exceed the committee": func(d *block.Draft) { d.Parents[2].Add(4) },
		"parents in 3 rounds":  func(d *block.Draft) { d.Round = 3 },
		"rounds; the limit":    func(d *block.Draft) { d.Parents = make([]replicaset.Set, block.MaxParentRounds+1) },
		"no valid signature":   func(d *block.Draft) { d.Author = 2 },
		"is not a replica":     func(d *block.Draft) { d.Author = 4 },
		"items; the limit":     func(d *block.Draft) { d.Items = make([][]byte, block.MaxItemCount+1) },
		"bytes; the limit":     func(d *block.Draft) { d.Items[0] = make([]byte, block.MaxEncodedBytes) },
	} {
		draft := newDraft()
		change(&draft)
		_, err := block.Parse(block.Sign(draft, membership, keys[1]).Encoded, membership)
		require.ErrorContains(t, err, expected)
	}
	otherCluster, _ := newCommittee("other origin")
	_, err := block.Parse(block.Sign(newDraft(), otherCluster, keys[1]).Encoded, membership)
	require.ErrorContains(t, err, "no valid signature")
}

// VerifyInclusion uses the library's verifier, so this also compares the payload root with RFC 6962.
func TestItemProofsVerifyForEveryPayloadSize(t *testing.T) {
	membership, keys := newCommittee("origin")
	draft := newDraft()
	draft.Items = nil
	for range 20 {
		draft.Items = append(draft.Items, fmt.Append(nil, len(draft.Items)))
		header := block.Sign(draft, membership, keys[1]).Header
		_, err := block.VerifyHeader(header, membership)
		require.NoError(t, err)
		for index, item := range draft.Items {
			proof := block.ProveItem(draft.Items, index)
			require.NoError(t, merklelog.VerifyInclusion(item, uint64(index), proof, uint64(header.ItemCount), [32]byte(header.PayloadRoot)))
			require.Error(t, merklelog.VerifyInclusion([]byte("other"), uint64(index), proof, uint64(header.ItemCount), [32]byte(header.PayloadRoot)))
		}
	}
}

func FuzzParse(f *testing.F) {
	membership, keys := newCommittee("origin")
	signed := block.Sign(newDraft(), membership, keys[1])
	f.Add(signed.Encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if parsed, err := block.Parse(encoded, membership); err == nil {
			require.Equal(t, signed.Reference, parsed.Reference)
		}
	})
}

// A relay could otherwise pad every honest block to MaxEncodedBytes on every disk.
func TestParseRejectsUnsignedBytes(t *testing.T) {
	membership, keys := newCommittee("origin")
	signed := block.Sign(newDraft(), membership, keys[1])
	for name, padding := range map[string][]byte{
		"unknown field":         protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 100)),
		"repeated header":       wire.Encode(&wire.Block{Header: &wire.BlockHeader{Round: signed.Round}}),
		"computed header field": wire.Encode(&wire.Block{Header: &wire.BlockHeader{PayloadRoot: make([]byte, 100)}}),
	} {
		_, err := block.Parse(slices.Concat(signed.Encoded, padding), membership)
		require.ErrorContains(t, err, "its content has", name)
	}
}

func TestDecodeDoesNotAllocateForSurplusFields(t *testing.T) {
	encoded := slices.Repeat(wire.Encode(&wire.Block{Items: [][]byte{{}}}), block.MaxEncodedBytes/2)
	var err error
	require.Less(t, testing.AllocsPerRun(1, func() { _, err = block.Decode(encoded) }), 100.0)
	require.Error(t, err)
}
