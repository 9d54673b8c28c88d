package tally

import (
	"fmt"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// AppendEncoded appends tallies to encoded as elements of wire.LedgerSnapshot.Tallies.
func AppendEncoded(encoded []byte, tallies []*Tally) []byte {
	var votes VoteBuffer
	var policyDigest claim.Digest
	element := &wire.LedgerSnapshot{Tallies: make([]*wire.Tally, 1)}
	for _, open := range tallies {
		policyDigest = open.Policy.GetDigest()
		open.Tally.Facts, open.PolicyDigest, open.Votes = EncodeFacts(&open.Facts), policyDigest[:], votes.convertVotes(open.CountedVotes)
		element.Tallies[0] = open.Tally
		encoded = wire.Append(encoded, element)
		open.Tally.Facts, open.PolicyDigest, open.Votes = nil, nil, nil
	}
	return encoded
}

// EncodeFacts returns the stored form of facts, without the history context.
func EncodeFacts(facts *claim.Facts) *wire.ClaimFacts {
	return &wire.ClaimFacts{
		ClaimId: facts.ID, Attempt: uint32(facts.Attempt), LossDate: facts.LossDate, ClaimedCents: facts.ClaimedCents,
		CoverageType: facts.Coverage.Type, LimitCents: facts.Coverage.LimitCents, DeductibleCents: facts.Coverage.DeductibleCents,
		EffectiveFrom: facts.Coverage.EffectiveFrom, EffectiveTo: facts.Coverage.EffectiveTo,
		NarrativeDigest: facts.NarrativeDigest[:], DeclaredFacts: string(facts.DeclaredFacts),
	}
}

// DecodeFacts is the inverse of EncodeFacts.
func DecodeFacts(stored *wire.ClaimFacts) claim.Facts {
	facts := claim.Facts{Terms: claim.Terms{
		ID: stored.ClaimId, Attempt: int(stored.Attempt), LossDate: stored.LossDate, ClaimedCents: stored.ClaimedCents,
		DeclaredFacts: claim.DeclaredFacts(stored.DeclaredFacts),
		Coverage: claim.Coverage{
			Type: stored.CoverageType, LimitCents: stored.LimitCents, DeductibleCents: stored.DeductibleCents,
			EffectiveFrom: stored.EffectiveFrom, EffectiveTo: stored.EffectiveTo,
		},
	}}
	copy(facts.NarrativeDigest[:], stored.NarrativeDigest)
	return facts
}

// EncodeHistoryContext returns nil for the context of an original claim.
func EncodeHistoryContext(history claim.HistoryContext) []byte {
	if history == (claim.HistoryContext{}) {
		return nil
	}
	encoded, err := json.Marshal(history)
	if err != nil {
		panic(err) // The context consists of integers and of strings that were parsed from JSON.
	}
	return encoded
}

// DecodeHistoryContext returns the history context that stored pins.
func DecodeHistoryContext(stored *wire.Tally) (claim.HistoryContext, error) {
	if len(stored.HistoryContext) == 0 {
		return claim.HistoryContext{}, nil
	}
	var history claim.HistoryContext
	if err := json.Unmarshal(stored.HistoryContext, &history); err != nil {
		return history, fmt.Errorf("history context of tally %d: %w", stored.AdmissionIndex, err)
	}
	return history, nil
}
