package eviction

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

const (
	// maxPassInterval separates the reports. Each eviction copies the shard file at its boundary, so they are not frequent.
	maxPassInterval = time.Minute
	// A replica waits standbyPassCount passes longer than the voter before it, except for the first f+1. It then finds
	// the work done, unless one of those has failed.
	standbyPassCount = 2
	pageRecordCount  = 1024
	// maxCheckedDecisionCount covers a backlog of late ballots in about 30 MB.
	maxCheckedDecisionCount = 1 << 18
)

// State is what a Verifier needs to know of its node.
type State struct {
	CertifiedLog
	CertifiedSize    uint64
	IsReady, IsVoter bool
	Scope            replica.EvictionScope
	// Time is the ledger's.
	Time time.Time
	// StandbyRank is 0 for the first f+1 voters, and rises by 1 for each further one.
	StandbyRank int
	FaultLimit  int
	// Voters are the replicas that can still cast a late ballot.
	Voters     replicaset.Set
	PeerRanges replica.VerifiedRanges
	// HasPermanentGap means that no peer supplies the audit log entries that the node lacks.
	HasPermanentGap bool
}

// Verifier finds the prefix of the log whose evidence the node may delete. It maintains these invariants:
//
//   - A record whose evidence the node holds enters the prefix only once every bucket is proved to hold it too. The proof is
//     the node's own read, or the ranges of more than f peers that cover the record in the same buckets.
//   - The node's range covers only such records, so by induction an honest holder has read each of them there.
//   - For any other record, the node can hold only shards. It enters the prefix once the node has found it complete or lost
//     in every bucket, or once more than f peers have passed it.
//   - Nothing is reported unless the last pass has found a second copy, with the same IDs and no rollback.
type Verifier struct {
	Buckets *Buckets
	// Delay is the age from which a claim is read back.
	Delay             time.Duration
	GetState          func() State
	RetrieveRationale func(ctx context.Context, author int, locator codec.Locator) ([]byte, error)
	// AbandonGap is auditlog.Log.AbandonGap.
	AbandonGap func(endIndex uint64) error
	Logger     *slog.Logger

	reported    atomic.Pointer[replica.VerifiedPrefix]
	isBlocked   atomic.Bool
	failedIndex atomic.Pointer[uint64]

	// verification confines the decoding and the checks of bundles to one processor, which leaves the others to decisions.
	verification sync.Mutex

	// prefix outlasts a pass that cannot read the buckets.
	prefix replica.VerifiedPrefix
	// checkedLateVoters holds, by the index of a decision, the replicas whose votes after its close a check for prefix has covered.
	checkedLateVoters *lru.Cache[uint64, replicaset.Set]
}

// GetPrefix returns the result so far. It is safe for concurrent use.
func (v *Verifier) GetPrefix() replica.VerifiedPrefix {
	if prefix := v.reported.Load(); prefix != nil {
		return *prefix
	}
	return replica.VerifiedPrefix{}
}

// IsBlocked reports whether the last pass has stopped at a claim that is old enough. It is safe for concurrent use.
func (v *Verifier) IsBlocked() bool { return v.isBlocked.Load() }

// GetFailedIndex returns the record whose copy in a bucket has stopped the last pass, or nil. It is safe for concurrent use.
func (v *Verifier) GetFailedIndex() *uint64 { return v.failedIndex.Load() }

func (v *Verifier) getPassInterval() time.Duration { return min(maxPassInterval, v.Delay/2) }

// Run verifies until ctx ends.
func (v *Verifier) Run(ctx context.Context) {
	warnings := rate.Sometimes{Interval: time.Minute}
	for next := time.Now().Add(v.getPassInterval()); delay.Sleep(ctx, time.Until(next)); {
		next = time.Now().Add(v.getPassInterval())
		err := v.runPass(ctx, next)
		var failedIndex *uint64
		if failure, isOfCopy := errors.AsType[*copyError](err); isOfCopy {
			failedIndex = &failure.recordIndex
		}
		v.failedIndex.Store(failedIndex)
		if v.isBlocked.Store(err != nil); err != nil && ctx.Err() == nil {
			warnings.Do(func() { v.Logger.Warn("keeping the local copies of old claims", "error", err) })
		}
	}
}

// runPass starts no page after deadline.
func (v *Verifier) runPass(ctx context.Context, deadline time.Time) error {
	state := v.GetState()
	urls := state.Ledger.GetArchiveURLs()
	if state.HasPermanentGap && len(urls) > 0 {
		if err := v.abandonLeadingGap(state); err != nil {
			return err
		}
	}
	if !state.IsReady || len(urls) == 0 {
		v.reported.Store(nil)
		return nil
	}
	maxTime := state.Time.Add(-v.Delay - time.Duration(state.StandbyRank*standbyPassCount)*v.getPassInterval())
	dueCount, err := state.Ledger.CountRecordsBefore(maxTime)
	if err != nil {
		return err
	}
	dueCount = min(dueCount, state.CertifiedSize)
	copies, err := v.Buckets.inspectCopies(ctx, urls, state.Scope.Generation)
	if copies == nil {
		if v.reported.Store(nil); dueCount == 0 {
			return nil
		}
		return err
	}
	// A bucket that has returned to an earlier state keeps its ID.
	if v.prefix.Scope != state.Scope || v.prefix.BucketDigest != copies.digest || v.prefix.Size > copies.recordCount {
		v.prefix = replica.VerifiedPrefix{Scope: state.Scope, VerifiedRange: replica.VerifiedRange{BucketDigest: copies.digest}}
		v.checkedLateVoters, _ = lru.New[uint64, replicaset.Set](maxCheckedDecisionCount) // Only a size below 1 fails.
	}
	v.reportPrefix(state)
	defer v.reportPrefix(state)
	return v.extendPrefix(ctx, deadline, dueCount, copies.recordCount)
}

func (v *Verifier) reportPrefix(state State) {
	reported := v.prefix
	if !state.IsVoter {
		// A learner cannot ask for an absent rationale, so its checks must not count once it is promoted.
		v.prefix.FirstIndex, reported.FirstIndex = reported.Size, reported.Size
	}
	v.reported.Store(&reported)
}

// extendPrefix reads the first dueCount records back, unless peers have. It passes none from archivedCount on.
func (v *Verifier) extendPrefix(ctx context.Context, deadline time.Time, dueCount, archivedCount uint64) error {
	for state := v.GetState(); state.IsReady && state.Scope == v.prefix.Scope && time.Now().Before(deadline); state = v.GetState() {
		firstStoredIndex, isAfterGap, err := state.Ledger.FindFirstStoredRecord()
		if err != nil {
			return err
		}
		skippedCount := min(firstStoredIndex, archivedCount)
		if isAfterGap {
			skippedCount = min(skippedCount, v.findAgreedSize(state, math.MaxUint64))
		}
		if skippedCount > v.prefix.Size {
			v.prefix.FirstIndex, v.prefix.Size = skippedCount, skippedCount
		}
		v.prefix.Size = max(v.prefix.Size, min(v.findAgreedSize(state, v.prefix.Size), archivedCount))
		switch {
		case v.prefix.Size >= dueCount, isAfterGap && v.prefix.Size < firstStoredIndex:
			return nil
		case v.prefix.Size >= archivedCount:
			return fmt.Errorf("a bucket has the claims of only %d records; check that an archiver runs", archivedCount)
		}
		outcomes := newPageCheck(ctx, v, state).verifyRecords(ctx, v.prefix.Size, min(dueCount, archivedCount, v.prefix.Size+pageRecordCount))
		if err := v.applyOutcomes(outcomes); err != nil {
			return err
		}
	}
	return nil
}

// findAgreedSize returns the size that more than f peers have reached in the same buckets, from maxFirstIndex or earlier.
func (v *Verifier) findAgreedSize(state State, maxFirstIndex uint64) uint64 {
	return state.PeerRanges.FindAgreedSize(v.prefix.BucketDigest, maxFirstIndex, state.FaultLimit)
}

// applyOutcomes extends the prefix by the records that follow it, up to the first that has failed.
func (v *Verifier) applyOutcomes(outcomes []recordOutcome) error {
	for _, outcome := range outcomes {
		// The peers may have passed the record during its check, and deleted the shards that it needed.
		if outcome.err != nil && v.prefix.Size >= v.findAgreedSize(v.GetState(), v.prefix.Size) {
			if errors.Is(outcome.err, errScopeChanged) {
				return nil
			}
			return fmt.Errorf("record %d: %w", v.prefix.Size, outcome.err)
		}
		if v.prefix.Size++; outcome.isLacking {
			v.prefix.FirstIndex = v.prefix.Size
		}
	}
	return nil
}

// abandonLeadingGap lets a node complete its recovery after the loss of all disks. It deletes nothing.
func (v *Verifier) abandonLeadingGap(state State) error {
	gap, err := state.Ledger.FindLeadingGap()
	if gap == nil {
		return err
	}
	v.Logger.Warn("no peer has supplied these claims and votes, so only the archive may have them", "first_index", gap.FirstIndex, "end_index", gap.EndIndex)
	return v.AbandonGap(gap.EndIndex)
}
