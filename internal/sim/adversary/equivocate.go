package adversary

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/transport"
)

// newEquivocator sends the peers with odd indexes another block in every round, of the same
// incarnation and with the opposite votes.
func newEquivocator(self identity) behavior {
	return behavior{send: func(next transport.Sender, peer int, message *wire.PeerMessage) {
		if own := self.decodeOwnBlock(message); own != nil && peer%2 == 1 {
			message = self.signVariant(own, contradictVotes)
		}
		next.Send(peer, message)
	}}
}

// contradictVotes changes every vote to one that passes the checker, so that equivocation is the
// only offense. An empty item makes a block without votes differ too.
func contradictVotes(draft *block.Draft) {
	for index, encoded := range draft.Items {
		item := decodeItem(encoded)
		vote := item.GetVote()
		if vote == nil {
			continue
		}
		if vote.Verdict == uint32(claim.Deny) {
			vote.Verdict, vote.ReasonCodes, vote.AbstentionReason = uint32(claim.NoVerdict), nil, "refused"
		} else {
			vote.Verdict, vote.ReasonCodes, vote.AbstentionReason = uint32(claim.Deny), []string{"SUSPECTED_FRAUD"}, ""
		}
		vote.PayoutCents = 0
		draft.Items[index] = wire.Encode(item)
	}
	draft.Items = append(draft.Items, []byte{})
}
