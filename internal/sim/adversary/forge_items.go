package adversary

import (
	"crypto/sha256"

	"google.golang.org/protobuf/proto"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simmodel"
	"github.com/lorvane/quorate/record"
)

// buildForgedItems returns replayed and forged submissions, a forged admin command and a false
// accusation. It requires f.mutex.
func (f *peerForger) buildForgedItems() (items [][]byte) {
	command := []byte(`{"sequence":1,"action":"reinstate_replica","replica":0}`)
	signature := signing.Sign(f.self.Key, signing.DomainAdmin, f.self.Cluster.GetOrigin(f.self.Committee), sha256.Sum256(command))
	items = append(items, wire.Encode(&wire.Item{Kind: &wire.Item_Admin{Admin: &wire.SignedAdminCommand{Command: command, Signature: signature}}}))
	if len(f.captured) == 0 {
		return items
	}
	victim := f.captured[f.forgeryCount%len(f.captured)]
	for _, encoded := range victim.Items {
		if item := decodeItem(encoded); len(item.GetSubmissions().GetSubmissions()) > 0 {
			item.GetSubmissions().Submissions[0] = &wire.Submission{Claim: simmodel.GenerateClaim(0, uint64(f.forgeryCount), 100).Encode()}
			items = append(items, encoded, wire.Encode(item))
			break
		}
	}
	// The ledger ignores a block's further accusations after an invalid one, so they take turns.
	accusations := buildFalseAccusations(victim, f.captured)
	accusation := accusations[f.forgeryCount/2%len(accusations)].Encode()
	return append(items, wire.Encode(&wire.Item{Kind: &wire.Item_Accusation{Accusation: accusation}}))
}

// buildFalseAccusations accuses the author of victim, using its genuine signatures.
func buildFalseAccusations(victim *block.Block, captured []*block.Block) []*record.Evidence {
	altered := proto.CloneOf(victim.Header)
	altered.Watermark++
	vote := evidence.NewVoteProof(victim.Header, victim.Items, 0)
	alteredVote := vote
	alteredVote.Item = corruptBytes(vote.Item)
	// No approval passes the checker on a claim of 1 cent, but the vote is not on this claim.
	facts := claim.Facts{Terms: simmodel.GenerateClaim(0, 0, 1).Terms}
	facts.ClaimedCents = 1
	accusations := []*record.Evidence{
		evidence.NewBlockEquivocation(victim.Header, victim.Header),
		evidence.NewBlockEquivocation(victim.Header, altered),
		record.NewVoteEquivocation(vote, vote),
		record.NewVoteEquivocation(vote, alteredVote),
		record.NewFailedCheck(vote, facts, checker.GetDefaultPolicy().GetDocument()),
	}
	for _, other := range captured {
		// An honest replica never signs two blocks of one round, or two votes on one subject.
		if other.Author == victim.Author && other.Round != victim.Round {
			return append(accusations, evidence.NewBlockEquivocation(victim.Header, other.Header),
				record.NewVoteEquivocation(vote, evidence.NewVoteProof(other.Header, other.Items, 0)))
		}
	}
	return accusations
}
