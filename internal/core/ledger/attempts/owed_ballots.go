package attempts

import (
	"cmp"
	"errors"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// NeedsLateBallot reports whether the decision at recordIndex is an open commit of subject that lacks the ballot of replica.
func (r *Reader) NeedsLateBallot(recordIndex uint64, subject claim.Digest, replica int) (bool, error) {
	row, err := r.index.ReadOpenCommit(recordIndex)
	return replicaset.Set(row.GetMissingMask()).Contains(replica) && claim.Digest(row.Subject) == subject, err
}

// ListOwedBallots examines up to maxCount open commits from firstIndex on. It returns those that lack the ballot of replica
// and whose tallies have left memory. nextIndex continues the search, and is nil at its end.
func (r *Reader) ListOwedBallots(replica int, firstIndex uint64, maxCount int) (recordIndexes []uint64, nextIndex *uint64, err error) {
	openIndexes, err := r.index.ListOpenCommits(firstIndex, maxCount+1)
	if len(openIndexes) > maxCount {
		openIndexes, nextIndex = openIndexes[:maxCount], new(openIndexes[maxCount])
	}
	for position := 0; position < len(openIndexes) && err == nil; position++ {
		var row *wire.OpenCommitRow
		recordIndex := openIndexes[position]
		if row, err = r.index.ReadOpenCommit(recordIndex); replicaset.Set(row.GetMissingMask()).Contains(replica) && r.tallies.FindByRecordIndex(recordIndex) == nil {
			recordIndexes = append(recordIndexes, recordIndex)
		}
	}
	return recordIndexes, nextIndex, err
}

// FindOpenCommits returns the record indexes of those subjects that have an open commit. It reads every open commit.
func (r *Reader) FindOpenCommits(subjects []claim.Digest) (map[claim.Digest]uint64, error) {
	const pageSize = 1024
	recordIndexes, isRequested := map[claim.Digest]uint64{}, map[claim.Digest]bool{}
	for _, subject := range subjects {
		isRequested[subject] = true
	}
	for firstIndex := uint64(0); len(recordIndexes) < len(isRequested); {
		openIndexes, err := r.index.ListOpenCommits(firstIndex, pageSize)
		if err != nil || len(openIndexes) == 0 {
			return recordIndexes, err
		}
		for _, recordIndex := range openIndexes {
			row, err := r.index.ReadOpenCommit(recordIndex)
			if err != nil {
				return nil, err
			}
			if len(row.GetSubject()) == len(claim.Digest{}) && isRequested[claim.Digest(row.Subject)] {
				recordIndexes[claim.Digest(row.Subject)] = recordIndex
			}
			firstIndex = recordIndex + 1
		}
	}
	return recordIndexes, nil
}

// ReadLateAttempts returns the attempt of each of the open commits at recordIndexes. An element is nil if the audit log
// lacks the claim, and isAwaitingClaims is then true unless retention has dropped it.
func (r *Reader) ReadLateAttempts(recordIndexes []uint64) (attempts []*tally.Attempt, isAwaitingClaims bool, err error) {
	// Neighboring decisions have their claims in many different blocks.
	reader := r.auditLog.WithBlockCache().NewClaimReader()
	for _, recordIndex := range recordIndexes {
		attempt, err := r.readLateAttempt(reader, recordIndex)
		if err != nil && !errors.Is(err, auditlog.ErrNotStored) {
			return nil, false, err
		}
		attempts, isAwaitingClaims = append(attempts, attempt), isAwaitingClaims || err != nil && !errors.Is(err, auditlog.ErrDropped)
	}
	return attempts, isAwaitingClaims, nil
}

// readLateAttempt takes the claim of an abort from its retry if a restore has lost the abort's own copy.
func (r *Reader) readLateAttempt(reader *auditlog.ClaimReader, recordIndex uint64) (*tally.Attempt, error) {
	decided, submitted, admissionIndex, err := r.readDecidedClaim(reader, recordIndex)
	if errors.Is(err, auditlog.ErrNotStored) {
		row, rowError := r.index.ReadOpenCommit(recordIndex)
		if rowError != nil || row == nil || row.RetryRecordIndex == nil {
			return nil, cmp.Or(rowError, err)
		}
		if _, submitted, admissionIndex, err = r.readDecidedClaim(reader, *row.RetryRecordIndex); err == nil {
			decided, err = r.log.ReadDecision(recordIndex)
		}
	}
	if err != nil {
		return nil, err
	}
	attempt, err := r.buildAttempt(decided, submitted)
	if attempt == nil {
		// The tally is from a commit that an accepted loss has voided.
		return nil, cmp.Or(err, auditlog.ErrNotStored)
	}
	attempt.AdmissionIndex = admissionIndex
	return attempt, nil
}

func (r *Reader) readDecidedClaim(reader *auditlog.ClaimReader, recordIndex uint64) (_ *claim.Decision, _ *claim.Claim, admissionIndex uint64, _ error) {
	stored, err := r.auditLog.ReadTally(recordIndex)
	if err != nil {
		return nil, nil, 0, err
	}
	decided, err := r.log.ReadOpenDecision(recordIndex, r.index.ListOpenRange)
	if err != nil {
		return nil, nil, 0, err
	}
	submitted, err := reader.ReadClaim(stored, decided.ClaimDigest)
	if err != nil {
		return nil, nil, 0, err
	}
	submitted.History, err = tally.DecodeHistoryContext(stored)
	return decided, submitted, stored.AdmissionIndex, err
}

// BuildLateAttempt returns the attempt of the open commit at recordIndex, or nil unless submitted has the content and
// the history context of its subject. It sets the attempt number of submitted, and leaves AdmissionIndex 0.
func (r *Reader) BuildLateAttempt(recordIndex uint64, submitted *claim.Claim) (*tally.Attempt, error) {
	decided, err := r.log.ReadDecision(recordIndex)
	if err != nil {
		return nil, err
	}
	return r.buildAttempt(decided, submitted)
}

func (r *Reader) buildAttempt(decided *claim.Decision, submitted *claim.Claim) (_ *tally.Attempt, err error) {
	submitted.Attempt = decided.Attempt
	attempt := &tally.Attempt{
		Subject: decided.Ballots.Subject, Claim: submitted, Facts: new(submitted.GetFacts()), Ordinal: decision.FirstOrdinal, RulesVersion: decided.RulesVersion, IsDecided: true,
	}
	if attempt.Facts.ComputeSubject(decided.PolicyDigest) != attempt.Subject {
		return nil, nil
	}
	if attempt.Policy, err = r.policies.Load(decided.PolicyDigest); err != nil {
		return nil, err
	}
	return attempt, nil
}
