package evidence

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/jsonbound"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// Offense is what valid evidence establishes.
type Offense struct {
	Replica int
	// Round is the lowest round of the blocks involved.
	Round uint64
}

// PolicyParser compiles the policy of a failed check, or refuses to.
type PolicyParser func(document []byte) (*checker.Policy, error)

// Check checks that evidence proves a protocol violation in the epoch of membership. It calls
// parsePolicy only with a document that the accused has signed a vote under.
func Check(evidence *record.Evidence, membership *cluster.Membership, parsePolicy PolicyParser) (Offense, error) {
	if evidence.Version < 1 || evidence.Version > record.EvidenceVersion {
		return Offense{}, fmt.Errorf("evidence version is %d; this release reads versions 1 to %d", evidence.Version, record.EvidenceVersion)
	}
	headerCount, voteCount := len(evidence.Headers), len(evidence.Votes)
	hasFacts, hasPolicy := evidence.Facts != nil, len(evidence.Policy) > 0
	var round uint64
	var err error
	switch {
	case evidence.Kind == record.EvidenceBlockEquivocation && headerCount == 2 && voteCount == 0 && !hasFacts && !hasPolicy:
		round, err = evidence.Headers[0].Round, checkBlockEquivocation(evidence, membership)
	case evidence.Kind == record.EvidenceVoteEquivocation && headerCount == 0 && voteCount == 2 && !hasFacts && !hasPolicy:
		round, err = min(evidence.Votes[0].Header.Round, evidence.Votes[1].Header.Round), checkVoteEquivocation(evidence, membership)
	case evidence.Kind == record.EvidenceFailedCheck && headerCount == 0 && voteCount == 1 && hasFacts && hasPolicy:
		round, err = evidence.Votes[0].Header.Round, checkFailedCheck(evidence, membership, parsePolicy)
	default:
		return Offense{}, fmt.Errorf("evidence of kind %.64q with %d headers and %d votes is malformed", evidence.Kind, headerCount, voteCount)
	}
	if err != nil {
		return Offense{}, fmt.Errorf("%s: %w", evidence.Kind, err)
	}
	return Offense{Replica: evidence.Replica, Round: round}, nil
}

// CheckGenerations refuses two votes of different log generations. A replica that has voted in a log that
// an accepted loss voided may vote again on the resubmitted claim, without a restart. Check omits this
// condition, because the certified exclusions of rules version 2 need not meet it.
func CheckGenerations(evidence *record.Evidence) error {
	if votes := evidence.Votes; len(votes) == 2 && votes[0].Header.Round/checkpoint.RoundsPerGeneration != votes[1].Header.Round/checkpoint.RoundsPerGeneration {
		return errors.New("the votes are of different log generations, which is not evidence")
	}
	return nil
}

// errAcrossIncarnations rejects a conflict that an honest node can produce after it lost its disk.
var errAcrossIncarnations = errors.New("the blocks are of different incarnations, which is not evidence")

func checkBlockEquivocation(evidence *record.Evidence, membership *cluster.Membership) error {
	var references [2]block.Reference
	for index := range references {
		var err error
		if references[index], err = verifyHeader(&evidence.Headers[index], evidence.Replica, membership); err != nil {
			return fmt.Errorf("headers[%d]: %w", index, err)
		}
	}
	switch {
	case references[0].Round != references[1].Round:
		return fmt.Errorf("the blocks are of rounds %d and %d", references[0].Round, references[1].Round)
	case references[0].Digest == references[1].Digest:
		return errors.New("the blocks are identical")
	case evidence.Headers[0].Incarnation != evidence.Headers[1].Incarnation:
		return errAcrossIncarnations
	}
	return nil
}

func checkVoteEquivocation(evidence *record.Evidence, membership *cluster.Membership) error {
	var votes [2]*wire.Vote
	for index := range votes {
		var err error
		if votes[index], err = VerifyVote(&evidence.Votes[index], evidence.Replica, membership); err != nil {
			return fmt.Errorf("votes[%d]: %w", index, err)
		}
	}
	switch first, second := &evidence.Votes[0], &evidence.Votes[1]; {
	case !bytes.Equal(votes[0].Subject, votes[1].Subject):
		return errors.New("the votes have different subjects")
	// The version of the document is not signed, so this holds whatever it says. Every vote of rules
	// version 1 has ordinal 0.
	case votes[0].Ordinal != votes[1].Ordinal:
		return errors.New("the votes have different ordinals")
	case bytes.Equal(first.Item, second.Item):
		return errors.New("the votes are identical")
	case first.Header.Incarnation != second.Header.Incarnation:
		return errAcrossIncarnations
	}
	return nil
}

func checkFailedCheck(evidence *record.Evidence, membership *cluster.Membership, parsePolicy PolicyParser) error {
	vote, err := VerifyVote(&evidence.Votes[0], evidence.Replica, membership)
	if err != nil {
		return fmt.Errorf("votes[0]: %w", err)
	}
	form := decision.ParseForm(vote)
	if form.Verdict == claim.NoVerdict {
		return errors.New("the vote is an abstention")
	}
	// The digests are compared first, so that only a policy that the accused signed is compiled.
	policyDigest, err := HashPolicy(evidence.Policy)
	if err != nil {
		return err
	}
	subject := evidence.Facts.ComputeSubject(policyDigest)
	if !bytes.Equal(vote.Subject, subject[:]) {
		return errors.New("facts and policy do not match the subject of the vote")
	}
	policy, err := parsePolicy(evidence.Policy)
	if err != nil {
		return err
	}
	if policy.Check(evidence.Facts, form) == nil {
		return errors.New("the vote passes the checker")
	}
	return nil
}

// HashPolicy returns the digest of a policy in the form that checker.Policy.GetDocument returns,
// whatever its member order and whitespace, without compiling it.
func HashPolicy(document jsontext.Value) (claim.Digest, error) {
	if _, err := jsonbound.Check(document, checker.MaxPolicyBytes); err != nil {
		return claim.Digest{}, fmt.Errorf("policy: %w", err)
	}
	canonical := document.Clone()
	if err := canonical.Canonicalize(); err != nil {
		return claim.Digest{}, fmt.Errorf("policy: %w", err)
	}
	return sha256.Sum256(canonical), nil
}
