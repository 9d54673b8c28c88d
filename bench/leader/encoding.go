package leader

import (
	"encoding/binary"
	"errors"

	"github.com/hyperledger/SmartBFT/pkg/types"
	"github.com/hyperledger/SmartBFT/smartbftprotos"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// A frame travels in the opaque block field of a wire.PeerMessage. Its first byte is its kind. No
// kind is a valid protobuf tag, so the node's elision never takes a frame for a block.
const (
	frameRequest byte = iota
	frameConsensus
	frameCompressedConsensus
	frameFetchRequest
	frameFetchResponse
)

func wrapFrame(frame []byte) *wire.PeerMessage {
	return &wire.PeerMessage{Kind: &wire.PeerMessage_Block{Block: frame}}
}

func buildFrame(kind byte, content []byte) *wire.PeerMessage {
	return wrapFrame(append([]byte{kind}, content...))
}

// A NewView message repeats the same two proposals many times, and would exceed the transport's
// message limit. A compression window that spans both removes the copies.
const (
	maxUncompressedBytes   = 2 * maxProposalBytes
	compressionWindowBytes = 4 * maxProposalBytes
)

// The constructors fail only on invalid options.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithWindowSize(compressionWindowBytes), zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderConcurrency(1))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
)

func encodeConsensusFrame(message *smartbftprotos.Message) ([]byte, error) {
	frame, err := proto.MarshalOptions{}.MarshalAppend([]byte{frameConsensus}, message)
	if len(frame) > maxUncompressedBytes {
		frame = compressor.EncodeAll(frame[1:], []byte{frameCompressedConsensus})
	}
	return frame, err
}

func decodeConsensusFrame(kind byte, content []byte) (message *smartbftprotos.Message, err error) {
	if kind == frameCompressedConsensus {
		if content, err = decompressor.DecodeAll(content, nil); err != nil {
			return nil, err
		}
	}
	message = &smartbftprotos.Message{}
	return message, proto.Unmarshal(content, message)
}

// encodeList concatenates elements, each after its length.
func encodeList(elements ...[]byte) []byte {
	size := 0
	for _, element := range elements {
		size += protowire.SizeBytes(len(element))
	}
	encoded := make([]byte, 0, size)
	for _, element := range elements {
		encoded = protowire.AppendBytes(encoded, element)
	}
	return encoded
}

// decodeList returns slices of encoded.
func decodeList(encoded []byte) (elements [][]byte, err error) {
	for len(encoded) > 0 {
		element, length := protowire.ConsumeBytes(encoded)
		if length < 0 {
			return nil, protowire.ParseError(length)
		}
		elements, encoded = append(elements, element), encoded[length:]
	}
	return elements, nil
}

// encodeDecision lists the metadata, the payload, and the ID, message and value of each signature.
func encodeDecision(decision types.Decision) []byte {
	elements := [][]byte{decision.Proposal.Metadata, decision.Proposal.Payload}
	for _, signature := range decision.Signatures {
		elements = append(elements, binary.AppendUvarint(nil, signature.ID), signature.Msg, signature.Value)
	}
	return encodeList(elements...)
}

func decodeDecision(encoded []byte) (types.Decision, error) {
	elements, err := decodeList(encoded)
	if err != nil || len(elements)%3 != 2 {
		return types.Decision{}, errors.New("the decision is malformed")
	}
	decision := types.Decision{Proposal: types.Proposal{Metadata: elements[0], Payload: elements[1]}}
	for rest := elements[2:]; len(rest) > 0; rest = rest[3:] {
		nodeID, _ := binary.Uvarint(rest[0])
		decision.Signatures = append(decision.Signatures, types.Signature{ID: nodeID, Msg: rest[1], Value: rest[2]})
	}
	return decision, nil
}

func parseMetadata(proposal types.Proposal) (*smartbftprotos.ViewMetadata, error) {
	metadata := &smartbftprotos.ViewMetadata{}
	return metadata, proto.Unmarshal(proposal.Metadata, metadata)
}
