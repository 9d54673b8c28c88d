package verify

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// Offense is what valid evidence establishes.
type Offense struct {
	Replica int
	// Round is the lowest round of the blocks involved.
	Round uint64
}

// CheckEvidence checks that evidence proves a protocol violation in the epoch of membership.
func CheckEvidence(evidence *record.Evidence, membership *cluster.Membership) (Offense, error) {
	if evidence.Version != record.EvidenceVersion {
		return Offense{}, fmt.Errorf("evidence version is %d; this release reads version %d", evidence.Version, record.EvidenceVersion)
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
		round, err = evidence.Votes[0].Header.Round, checkFailedCheck(evidence, membership)
	default:
		return Offense{}, fmt.Errorf("evidence of kind %.64q with %d headers and %d votes is malformed", evidence.Kind, headerCount, voteCount)
	}
	if err != nil {
		return Offense{}, fmt.Errorf("%s: %w", evidence.Kind, err)
	}
	return Offense{Replica: evidence.Replica, Round: round}, nil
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
		if votes[index], err = verifyVote(&evidence.Votes[index], evidence.Replica, membership); err != nil {
			return fmt.Errorf("votes[%d]: %w", index, err)
		}
	}
	switch first, second := &evidence.Votes[0], &evidence.Votes[1]; {
	case !bytes.Equal(votes[0].Subject, votes[1].Subject):
		return errors.New("the votes have different subjects")
	case bytes.Equal(first.Item, second.Item):
		return errors.New("the votes are identical")
	case first.Header.Incarnation != second.Header.Incarnation:
		return errAcrossIncarnations
	}
	return nil
}

func checkFailedCheck(evidence *record.Evidence, membership *cluster.Membership) error {
	vote, err := verifyVote(&evidence.Votes[0], evidence.Replica, membership)
	if err != nil {
		return fmt.Errorf("votes[0]: %w", err)
	}
	form := ParseVoteForm(vote)
	if form.Verdict == claim.NoVerdict {
		return errors.New("the vote is an abstention")
	}
	// The digests are compared first, so that only a policy that the accused signed is compiled.
	policyDigest, err := hashPolicy(evidence.Policy)
	if err != nil {
		return err
	}
	subject := claim.ComputeSubject(evidence.Facts.ComputeDigest(), evidence.Facts.Attempt, policyDigest)
	if !bytes.Equal(vote.Subject, subject[:]) {
		return errors.New("facts and policy do not match the subject of the vote")
	}
	policy, err := checker.ParsePolicy(evidence.Policy)
	if err != nil {
		return err
	}
	if policy.Check(evidence.Facts, form) == nil {
		return errors.New("the vote passes the checker")
	}
	return nil
}

func checkExclusion(exclusion *record.Exclusion, memberships []*cluster.Membership) error {
	membership, err := selectEpoch(memberships, exclusion.Evidence.GetEpoch())
	if err != nil {
		return fmt.Errorf("evidence: %w", err)
	}
	offense, err := CheckEvidence(&exclusion.Evidence, membership)
	if err == nil && offense.Replica != exclusion.Replica {
		return fmt.Errorf("the exclusion of replica %d holds evidence against replica %d", exclusion.Replica, offense.Replica)
	}
	return err
}

func selectEpoch(memberships []*cluster.Membership, epoch uint32) (*cluster.Membership, error) {
	if uint64(epoch) >= uint64(len(memberships)) {
		return nil, fmt.Errorf("the block is of epoch %d, but the certificate establishes the keys only up to epoch %d", epoch, len(memberships)-1)
	}
	return memberships[epoch], nil
}

func verifyHeader(header *record.BlockHeader, replica int, membership *cluster.Membership) (block.Reference, error) {
	if int64(header.Author) != int64(replica) {
		return block.Reference{}, fmt.Errorf("the block's author is %d, not replica %d", header.Author, replica)
	}
	return block.VerifyHeader(header.ToWire(), membership)
}

// verifyVote returns the vote in proof if replica signed it.
func verifyVote(proof *record.VoteProof, replica int, membership *cluster.Membership) (*wire.Vote, error) {
	if _, err := verifyHeader(&proof.Header, replica, membership); err != nil {
		return nil, err
	}
	// A block's payload is an RFC 6962 tree, like the log.
	err := merklelog.VerifyInclusion(proof.Item, uint64(proof.Index), proof.Proof, uint64(proof.Header.ItemCount), [32]byte(proof.Header.PayloadRoot))
	if err != nil {
		return nil, fmt.Errorf("item is not in the signed payload: %w", err)
	}
	return decodeVote(proof.Item)
}

func decodeVote(encodedItem []byte) (*wire.Vote, error) {
	var item wire.Item
	if err := item.UnmarshalVT(encodedItem); err != nil {
		return nil, fmt.Errorf("decode item: %w", err)
	}
	if item.GetVote() == nil {
		return nil, errors.New("item is not a vote")
	}
	return item.GetVote(), nil
}

// ParseVoteForm returns the form that vote signs; it shares the vote's reason codes. An abstention
// yields the zero form. An unknown verdict number yields a verdict that the checker rejects.
func ParseVoteForm(vote *wire.Vote) claim.Form {
	if vote.GetVerdict() == 0 {
		return claim.Form{}
	}
	return claim.Form{
		Verdict:     claim.Verdict(min(vote.Verdict, math.MaxUint8)),
		PayoutCents: vote.PayoutCents,
		ReasonCodes: vote.ReasonCodes,
	}
}
