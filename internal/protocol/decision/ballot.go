package decision

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"strings"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// The values of wire.Vote.Ordinal.
const (
	FirstOrdinal  = 1
	SecondOrdinal = 2
	// LateOrdinal marks a first ballot that carries the input of the checker. It may repeat a vote with FirstOrdinal
	// that was ordered too late, and its own ordinal keeps the two from being evidence of equivocation.
	LateOrdinal = 3
)

// Ballot is the state of one replica in one tally.
type Ballot struct {
	// Cast is true if the replica's first ballot counts, and SecondCast if its second one does.
	Cast, SecondCast bool
	Status           ReplicaStatus
	// CorrelatedWith holds the replicas with which this one forms no contest, provided that they list it too.
	CorrelatedWith replicaset.Set
	// Awaited is true if the decision waits for the replica's next ballot.
	Awaited bool
	// LoneVerdict is that of the only answer of an abort of rules version 5, which may be this ballot. Its record names no author.
	LoneVerdict claim.Verdict
	// Form and SecondForm have claim.NoVerdict for an abstention and for a ballot that is not cast.
	Form, SecondForm claim.Form
	// Abstention is the cause that the first ballot gives if it is an abstention. It may be nil.
	Abstention *Abstention
}

// GetLastForm returns the replica's last answer. A second ballot that abstains replaces nothing.
func (b *Ballot) GetLastForm() *claim.Form {
	if b.SecondForm.Verdict != claim.NoVerdict {
		return &b.SecondForm
	}
	return &b.Form
}

func (b *Ballot) isAbstention() bool { return b.Cast && b.GetLastForm().Verdict == claim.NoVerdict }

// Abstention is the cause of an abstention, in its author's words.
type Abstention struct{ Reason, FailedRule, FailedRuleError string }

// ReasonModelUnavailable is the Reason of a replica whose model endpoint is down. Such a replica counts
// against the fault budget.
const ReasonModelUnavailable = "model_unavailable"

// ReasonStoppedAtDecision is the reason of an abstention whose model call was canceled because the attempt was decided.
const ReasonStoppedAtDecision = "stopped_at_decision"

// These limits bound the text that a replica can put into a decision's record.
const (
	maxNameBytes      = 64
	maxRuleErrorBytes = 256
)

// ParseAbstention returns the cause that vote gives, as valid UTF-8 of bounded length. The result
// shares no memory with vote. It is nil for an answer, for an abstention without a reason, and for
// a vote of rules version 1, whose reason no tally has kept.
func ParseAbstention(vote *wire.Vote) *Abstention {
	if vote.Verdict != 0 || vote.RulesVersion == 0 {
		return nil
	}
	// Removing the invalid bytes makes the function idempotent, which restoring a snapshot relies on.
	sanitize := func(text string, maxBytes int) string {
		return strings.Clone(strings.ToValidUTF8(text[:min(len(text), maxBytes)], ""))
	}
	reason := sanitize(vote.AbstentionReason, maxNameBytes)
	if reason == "" {
		return nil
	}
	return &Abstention{
		Reason:          reason,
		FailedRule:      sanitize(vote.FailedRule, maxNameBytes),
		FailedRuleError: sanitize(vote.FailedRuleError, maxRuleErrorBytes),
	}
}

// ParseForm returns the form that vote signs; it shares the vote's reason codes. An abstention
// yields the zero form. An unknown verdict number yields a verdict that the checker rejects.
func ParseForm(vote *wire.Vote) claim.Form {
	if vote.GetVerdict() == 0 {
		return claim.Form{}
	}
	return claim.Form{
		Verdict:     claim.Verdict(min(vote.Verdict, math.MaxUint8)),
		PayoutCents: vote.PayoutCents,
		ReasonCodes: vote.ReasonCodes,
	}
}

// BallotDigests holds the SHA-256 of the items of one replica's ballots.
type BallotDigests struct{ First, Second [sha256.Size]byte }

// ComputeVotesDigest returns the votes_digest of a decision, which commits to the whole input of
// the rule. digests is indexed by replica, and the digest of a ballot that is not cast is ignored.
// An input without second ballots and correlated pairs has the same digest as under rules version 1.
func ComputeVotesDigest(input Input, digests []BallotDigests) claim.Digest {
	buffer := append(make([]byte, 0, 1024), "quorate votes v1\x00"...)
	buffer = append(buffer, encodeBool(input.Expired))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(input.SupportMargin))
	for replica := range input.Ballots {
		ballot := &input.Ballots[replica]
		castCount := encodeBool(ballot.Cast) + encodeBool(ballot.SecondCast)
		buffer = append(buffer, byte(ballot.Status), encodeBool(ballot.Awaited), castCount)
		if ballot.Cast {
			buffer = append(buffer, digests[replica].First[:]...)
		}
		if ballot.SecondCast {
			buffer = append(buffer, digests[replica].Second[:]...)
		}
	}
	for _, pair := range input.ListCorrelatedPairs() {
		buffer = append(buffer, byte(pair[0]), byte(pair[1]))
	}
	return sha256.Sum256(buffer)
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}
