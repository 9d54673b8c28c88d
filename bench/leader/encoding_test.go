package leader

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hyperledger/SmartBFT/smartbftprotos"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/lorvane/quorate/internal/transport"
)

func TestLargestNewViewFitsInOneTransportMessage(t *testing.T) {
	const replicaCount = 13
	incompressibleProposals := make([]byte, 2*maxProposalBytes)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(incompressibleProposals)
	viewData := []*smartbftprotos.SignedViewData{{RawViewData: incompressibleProposals}}
	message := &smartbftprotos.Message{Content: &smartbftprotos.Message_NewView{
		NewView: &smartbftprotos.NewView{SignedViewData: slices.Repeat(viewData, replicaCount)},
	}}

	frame, err := encodeConsensusFrame(message)
	require.NoError(t, err)
	require.Less(t, len(frame), transport.MaxMessageBytes)
	decoded, err := decodeConsensusFrame(frame[0], frame[1:])
	require.NoError(t, err)
	require.True(t, proto.Equal(message, decoded))
}
