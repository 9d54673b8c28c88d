package ledger

import (
	"errors"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// NeedsLateBallot reports whether the decision at recordIndex is an open commit of subject that lacks the ballot of replica.
func (l *Ledger) NeedsLateBallot(recordIndex uint64, subject claim.Digest, replica int) (bool, error) {
	row, err := l.index.ReadOpenCommit(recordIndex)
	return hasReplica(row.GetMissingMask(), replica) && claim.Digest(row.Subject) == subject, err
}

// ListOwedBallots examines up to maxCount open commits from firstIndex on. It returns those that lack the ballot of replica
// and whose tallies have left memory. nextIndex continues the search, and is nil at its end.
func (l *Ledger) ListOwedBallots(replica int, firstIndex uint64, maxCount int) (recordIndexes []uint64, nextIndex *uint64, err error) {
	openIndexes, err := l.index.ListOpenCommits(firstIndex, maxCount+1)
	if len(openIndexes) > maxCount {
		openIndexes, nextIndex = openIndexes[:maxCount], new(openIndexes[maxCount])
	}
	for position := 0; position < len(openIndexes) && err == nil; position++ {
		var row *wire.OpenCommitRow
		recordIndex := openIndexes[position]
		if row, err = l.index.ReadOpenCommit(recordIndex); hasReplica(row.GetMissingMask(), replica) && l.talliesByRecordIndex[recordIndex] == nil {
			recordIndexes = append(recordIndexes, recordIndex)
		}
	}
	return recordIndexes, nextIndex, err
}

// ReadLateAttempts returns the attempt of each of the open commits at recordIndexes. An element is nil if the audit log
// lacks the claim, and isAwaitingClaims is then true unless retention has dropped it.
func (l *Ledger) ReadLateAttempts(recordIndexes []uint64) (attempts []*Attempt, isAwaitingClaims bool, err error) {
	reader := l.auditLog.NewClaimReader()
	for _, recordIndex := range recordIndexes {
		attempt, err := l.readLateAttempt(reader, recordIndex)
		if err != nil && !errors.Is(err, auditlog.ErrNotStored) {
			return nil, false, err
		}
		attempts, isAwaitingClaims = append(attempts, attempt), isAwaitingClaims || err != nil && !errors.Is(err, auditlog.ErrDropped)
	}
	return attempts, isAwaitingClaims, nil
}

func (l *Ledger) readLateAttempt(reader *auditlog.ClaimReader, recordIndex uint64) (*Attempt, error) {
	stored, err := l.auditLog.ReadTally(recordIndex)
	if err != nil {
		return nil, err
	}
	decided, err := l.log.ReadDecision(recordIndex)
	if err != nil {
		return nil, err
	}
	attempt := &Attempt{
		Subject: decided.Ballots.Subject, AdmissionIndex: stored.AdmissionIndex, Ordinal: decision.FirstOrdinal, RulesVersion: decided.RulesVersion, IsDecided: true,
	}
	if attempt.Claim, err = reader.ReadClaim(stored, decided.ClaimDigest); err != nil {
		return nil, err
	}
	if attempt.Claim.History, err = decodeHistoryContext(stored); err != nil {
		return nil, err
	}
	if attempt.Facts = new(attempt.Claim.GetFacts()); attempt.Facts.ComputeSubject(decided.PolicyDigest) != attempt.Subject {
		// The tally is from a commit that an accepted loss has voided.
		return nil, auditlog.ErrNotStored
	}
	attempt.Policy, err = l.loadPolicy(decided.PolicyDigest)
	return attempt, err
}

// EncodeLateVoteContext returns the context of a vote with decision.LateOrdinal on the decision at recordIndex.
func EncodeLateVoteContext(recordIndex uint64, facts *claim.Facts) []byte {
	return wire.Encode(&wire.LateVoteContext{DecisionIndex: recordIndex, Facts: encodeFacts(facts), HistoryContext: encodeHistoryContext(facts.History)})
}

// findOldestWaitingCommit is an auditlog.WaitingCommitFinder.
func (l *Ledger) findOldestWaitingCommit() (recordIndex *uint64, openTally *wire.Tally, err error) {
	recordIndex, err = l.index.FindOldestWaitingCommit(l.GetLogSize())
	if recordIndex != nil && l.talliesByRecordIndex[*recordIndex] != nil {
		openTally = l.talliesByRecordIndex[*recordIndex].Tally
	}
	return recordIndex, openTally, err
}
