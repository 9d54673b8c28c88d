package elision

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

type recordingSender struct{ messages []*wire.PeerMessage }

func (s *recordingSender) Send(_ int, message *wire.PeerMessage) {
	s.messages = append(s.messages, message)
}

// fixture is the link from replica 0 to replica 1, with blocks of round 1 from replicas 0, 2 and 3.
type fixture struct {
	committee            *simkeys.Committee
	sender, receiver     *Codec
	toReceiver, toSender recordingSender
	parents              []*block.Block
}

func newFixture() *fixture {
	f := &fixture{committee: simkeys.NewCommittee("origin", 4)}
	f.sender, f.receiver = New(0, 4, &f.toReceiver), New(1, 4, &f.toSender)
	for _, author := range []int{0, 2, 3} {
		f.parents = append(f.parents, f.signBlock(block.Draft{Round: 1, Author: author}))
	}
	return f
}

func (f *fixture) signBlock(draft block.Draft) *block.Block {
	return block.Sign(draft, f.committee.Membership, f.committee.Keys[draft.Author])
}

func (f *fixture) decodeMessage(message *wire.PeerMessage) (replica.Inbound, bool) {
	parsed, err := block.Parse(message.GetBlock(), f.committee.Membership)
	return replica.Inbound{Block: parsed}, err == nil
}

func (f *fixture) deliverBlocks(blocks ...*block.Block) {
	for _, delivered := range blocks {
		f.receiver.Receive(delivered.Author, wrapBlock(delivered), f.decodeMessage)
	}
}

func (f *fixture) sendChild() *block.Block {
	draft := block.Draft{Round: 2, Items: [][]byte{[]byte("item")}}
	for _, parent := range f.parents {
		draft.Parents = append(draft.Parents, parent.Reference)
	}
	child := f.signBlock(draft)
	f.sender.Send(1, wrapBlock(child))
	return child
}

func wrapBlock(wrapped *block.Block) *wire.PeerMessage {
	return &wire.PeerMessage{Kind: &wire.PeerMessage_Block{Block: wrapped.Encoded}}
}

func TestElidedBlockWaitsForParentsInTransit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture()
		child := f.sendChild()
		require.Less(t, f.toReceiver.messages[0].SizeVT(), len(child.Encoded)/2)
		time.AfterFunc(parentTimeout/2, func() { f.deliverBlocks(f.parents...) })
		inbound, isValid := f.receiver.Receive(0, f.toReceiver.messages[0], f.decodeMessage)
		require.True(t, isValid)
		require.Equal(t, child.Reference, inbound.Block.Reference)
		require.Empty(t, f.toSender.messages)

		f.sender.Send(1, wrapBlock(child))
		require.Equal(t, child.Encoded, f.toReceiver.messages[1].GetBlock(), "a repeated block is sent in full")
	})
}

func TestFailedRestorationFetchesTheFullBlock(t *testing.T) {
	for _, cause := range []string{"missing parent", "equivocating parent"} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture()
			f.deliverBlocks(f.parents[:2]...)
			if cause == "equivocating parent" {
				f.deliverBlocks(f.signBlock(block.Draft{Round: 1, Author: 3, Watermark: 1}))
			}
			child := f.sendChild()
			_, isValid := f.receiver.Receive(0, f.toReceiver.messages[0], f.decodeMessage)
			require.False(t, isValid, cause)
			for range 3 {
				f.sender.Receive(1, f.toSender.messages[0], f.decodeMessage)
			}
			require.Len(t, f.toReceiver.messages, 2, "repeated requests cause one transmission")
			require.Equal(t, child.Encoded, f.toReceiver.messages[1].GetBlock(), cause)
		})
	}
}
