package block_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestAcknowledgementRejectsEveryChangedBit(t *testing.T) {
	membership, keys := newCommittee("origin")
	signed := &block.Acknowledgement{Round: 5, Signer: 1, Authors: 0b1010, Digests: slices.Repeat([]byte{7}, 64)}
	signed.Sign(membership, keys[1])
	isAccepted := func(encoded []byte) bool {
		var message wire.Acknowledgement
		if message.UnmarshalVT(encoded) != nil {
			return false
		}
		parsed, err := block.ParseAcknowledgement(&message, membership.GetSize())
		return err == nil && parsed.HasValidSignature(membership)
	}
	encoded := wire.Encode(signed.ToWire())
	require.True(t, isAccepted(encoded))
	for bit := range 8 * len(encoded) {
		changed := slices.Clone(encoded)
		changed[bit/8] ^= 1 << (bit % 8)
		require.False(t, isAccepted(changed), "bit %d", bit)
	}
	signed.Authors = 0b0101
	require.False(t, isAccepted(wire.Encode(signed.ToWire())))
}

func TestParseRoundCertificateRejectsInvalidStructures(t *testing.T) {
	newElement := func(round uint64) *wire.Acknowledgement {
		return &wire.Acknowledgement{Round: round, Authors: 1, Digests: make([]byte, 32), Signature: make([]byte, 64)}
	}
	for expected, elements := range map[string][]*wire.Acknowledgement{
		"has 0 acknowledgements":  nil,
		"has 13 acknowledgements": slices.Repeat([]*wire.Acknowledgement{newElement(1)}, 13),
		"another epoch or round":  {newElement(1), newElement(2)},
		"authors 0x0":             {nil},
	} {
		_, err := block.ParseRoundCertificate(&wire.RoundCertificate{Acknowledgements: elements}, 4)
		require.ErrorContains(t, err, expected)
	}
}
