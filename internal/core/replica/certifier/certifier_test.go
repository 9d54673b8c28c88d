package certifier

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/replicatest"
)

// The certifier checks one signature of each peer on a commit, so one of the void log would displace the valid one.
func TestNewGenerationDiscardsEarlySignatures(t *testing.T) {
	c := New(0, nil, replicatest.NewCommittee(t))
	c.AddPeerSignature(1, &wire.CheckpointSignature{CommitIndex: 9, Signature: make([]byte, ed25519.SignatureSize)}, 0)
	require.Len(t, c.early[1], 1)
	c.StartGeneration(1)
	require.Empty(t, c.early[1])
}

func TestPaddedSignatureIsNotRetained(t *testing.T) {
	c := New(0, nil, replicatest.NewCommittee(t))
	signature := &wire.CheckpointSignature{CommitIndex: 9, Signature: make([]byte, ed25519.SignatureSize)}
	message := &wire.PeerMessage{Kind: &wire.PeerMessage_CheckpointSignature{CheckpointSignature: signature}}
	receiveSignature := func() {
		if _, err := wire.CheckBounds(wire.Encode(message), message); err == nil {
			c.AddPeerSignature(1, signature, 0)
		}
	}
	receiveSignature()
	require.Equal(t, 1, len(c.early[1]))

	unknownField := protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 1<<20))
	require.NoError(t, signature.UnmarshalVT(unknownField))
	receiveSignature()
	require.Equal(t, 1, len(c.early[1]))
}
