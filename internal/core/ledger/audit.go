package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// ErrNoDecision means that the log has no decision at the requested index.
var ErrNoDecision = errors.New("the log has no decision at this index")

// ReadAudit returns the claim, the policy and the ballots behind the decision at recordIndex, with
// the late ballots so far and without the rationales. It fails with ErrNoDecision or ErrNotArchived
// if the node cannot build it; any other error is a storage failure.
func (l *Ledger) ReadAudit(recordIndex uint64) (*record.Audit, error) {
	decided, err := l.readDecision(recordIndex)
	if err != nil {
		return nil, err
	}
	stored, err := l.findTally(recordIndex)
	if err != nil {
		return nil, err
	}
	audit := &record.Audit{Decision: *decided, Inputs: evidence.NewAuditInputs(l.buildRuleInput(stored.Input, nil, &l.ballots))}
	if audit.Claim, err = (&claimReader{ledger: l, cache: &l.auditedBlocks}).readClaim(stored); err != nil {
		return nil, err
	}
	if audit.Claim.History, err = decodeHistoryContext(stored); err != nil {
		return nil, err
	}
	if audit.Policy, err = l.readPolicyDocument(decided.PolicyDigest); err != nil {
		return nil, err
	}
	votes := slices.SortedStableFunc(slices.Values(stored.Votes), func(left, right *wire.TallyVote) int { return cmp.Compare(left.Replica, right.Replica) })
	for _, vote := range votes {
		proof, err := l.proveArchivedVote(vote, &l.auditedBlocks)
		if err != nil {
			return nil, err
		}
		ballots, castMask := &audit.Votes, stored.Input.CastMask
		if vote.IsSecond {
			ballots, castMask = &audit.SecondVotes, stored.Input.SecondCastMask
		}
		auditVote, err := evidence.NewAuditVote(proof, !hasReplica(castMask, int(vote.Replica)))
		if err != nil {
			return nil, err
		}
		*ballots = append(*ballots, auditVote)
	}
	return audit, nil
}

func (l *Ledger) readDecision(recordIndex uint64) (*claim.Decision, error) {
	if recordIndex < l.GetLogSize() {
		if entry, err := l.readEntry(recordIndex); err != nil || entry.Decision != nil {
			return entry.Decision, err
		}
	}
	return nil, fmt.Errorf("record %d: %w", recordIndex, ErrNoDecision)
}

func (l *Ledger) findTally(recordIndex uint64) (*wire.Tally, error) {
	if open := l.talliesByRecordIndex[recordIndex]; open != nil {
		return &wire.Tally{
			ClaimLocation: open.ClaimLocation, SubmissionIndex: open.SubmissionIndex, Input: open.Input,
			HistoryContext: open.HistoryContext, Votes: l.voteBuffer.convertLocations(open.votes),
		}, nil
	}
	return l.readArchivedTally(recordIndex)
}

func (l *Ledger) readPolicyDocument(digest claim.Digest) ([]byte, error) {
	if digest == l.genesisPolicy.GetDigest() {
		return slices.Clone(l.genesisPolicy.GetDocument()), nil
	}
	document, err := l.store.Get(buildNameKey(prefixPolicy, digest[:]))
	if err == nil && document == nil {
		err = fmt.Errorf("%w %s", errUnknownPolicy, digest)
	}
	return document, err
}
