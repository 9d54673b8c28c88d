package peering

import (
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Message is a message to one peer or to Broadcast.
type Message struct {
	Peer    int
	Content *wire.PeerMessage
}

// Broadcast as Message.Peer addresses every other voter and learner.
const Broadcast = -1

// WrapBlock returns the message for an encoded block.
func WrapBlock(encoded []byte) *wire.PeerMessage {
	return &wire.PeerMessage{Kind: &wire.PeerMessage_Block{Block: encoded}}
}

// WrapAcknowledgement returns the message for acknowledgement.
func WrapAcknowledgement(acknowledgement *block.Acknowledgement) *wire.PeerMessage {
	return &wire.PeerMessage{Kind: &wire.PeerMessage_Acknowledgement{Acknowledgement: acknowledgement.ToWire()}}
}
