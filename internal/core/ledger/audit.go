package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// ErrNoDecision means that the log has no decision at the requested index.
var ErrNoDecision = errors.New("the log has no decision at this index")

// BuildAudit returns the audit bundle of the decision at recordIndex, with the late votes so far,
// and without the certificate and the rationales. It fails with ErrNoDecision or ErrNotArchived
// if the node cannot build it; any other error is a storage failure.
func (l *Ledger) BuildAudit(recordIndex uint64) (*verify.AuditBundle, error) {
	decided, err := l.readDecision(recordIndex)
	if err != nil {
		return nil, err
	}
	stored, err := l.findTally(decided, recordIndex)
	if err != nil {
		return nil, err
	}
	bundle := &verify.AuditBundle{
		Version: verify.AuditVersion,
		Inputs:  verify.NewAuditInputs(l.buildRuleInput(stored.Input, nil)),
		Result:  verify.Result{Decision: *decided},
	}
	if bundle.Claim, err = (&claimReader{ledger: l}).readClaim(stored); err != nil {
		return nil, err
	}
	if bundle.Policy, err = l.readPolicyDocument(decided.PolicyDigest); err != nil {
		return nil, err
	}
	for _, vote := range stored.Votes {
		proof, err := l.proveArchivedVote(vote)
		if err != nil {
			return nil, err
		}
		auditVote, err := verify.NewAuditVote(proof, !hasReplica(stored.Input.CastMask, int(vote.Replica)))
		if err != nil {
			return nil, err
		}
		bundle.Votes = append(bundle.Votes, auditVote)
	}
	slices.SortFunc(bundle.Votes, func(left, right verify.AuditVote) int { return cmp.Compare(left.Replica, right.Replica) })
	return bundle, nil
}

func (l *Ledger) readDecision(recordIndex uint64) (*claim.Decision, error) {
	if recordIndex < l.GetLogSize() {
		records, err := l.readRecords(recordIndex, 1)
		if err != nil {
			return nil, err
		}
		if entry, err := record.Decode(records[0]); err != nil || entry.Decision != nil {
			return entry.Decision, err
		}
	}
	return nil, fmt.Errorf("record %d: %w", recordIndex, ErrNoDecision)
}

func (l *Ledger) findTally(decided *claim.Decision, recordIndex uint64) (*wire.Tally, error) {
	open := l.talliesBySubject[claim.ComputeSubject(decided.ClaimDigest, decided.Attempt, decided.PolicyDigest)]
	if open != nil && open.RecordIndex != nil {
		return &wire.Tally{
			ClaimLocation: open.ClaimLocation, SubmissionIndex: open.SubmissionIndex, Input: open.Input,
			Votes: l.voteBuffer.convertLocations(open.votes),
		}, nil
	}
	value, err := l.store.Get(buildIndexKey(prefixTally, recordIndex))
	if err != nil {
		return nil, err
	}
	if value == nil {
		return nil, fmt.Errorf("tally of record %d: %w", recordIndex, ErrNotArchived)
	}
	archiveIndex, err := decodeIndex(value)
	if err != nil {
		return nil, err
	}
	entry, err := l.readArchiveEntry(archiveIndex)
	if err == nil && entry.GetTally().GetInput() == nil {
		err = fmt.Errorf("archive entry %d is not a closed tally", archiveIndex)
	}
	return entry.GetTally(), err
}

func (l *Ledger) readPolicyDocument(digest claim.Digest) ([]byte, error) {
	if digest == l.genesisPolicy.GetDigest() {
		return slices.Clone(l.genesisPolicy.GetDocument()), nil
	}
	document, err := l.store.Get(buildNameKey(prefixPolicy, digest[:]))
	if err == nil && document == nil {
		err = fmt.Errorf("the store lacks policy %s", digest)
	}
	return document, err
}

// ListUnvoted returns, in admission order, the open attempts on which a vote of replica would
// count. Claim is nil if the node has not back-filled it.
func (l *Ledger) ListUnvoted(replica int) ([]*Attempt, error) {
	var attempts []*Attempt
	reader := claimReader{ledger: l}
	for open := range l.iterateTallies {
		if !l.NeedsVote(open.subject, replica) {
			continue
		}
		submitted, err := reader.readClaim(open.Tally)
		if err != nil && !errors.Is(err, ErrNotArchived) {
			return nil, err
		}
		attempts = append(attempts, open.buildAttempt(submitted))
	}
	return attempts, nil
}
