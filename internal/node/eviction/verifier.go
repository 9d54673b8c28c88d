package eviction

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

const (
	// maxEvictionInterval separates the standby readers of a record, and the small steps of VerifiedPrefix.EvictionLimit.
	maxEvictionInterval = time.Minute
	// largeStepRecordCount typical claims fill a shard file.
	largeStepRecordCount = 4096
	// passesPerEviction lets a reader find and read a record, and its peers learn that, before the first standby reader starts.
	passesPerEviction = 4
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
	Time             time.Time
	Self, FaultLimit int
	// Voters are the replicas that can still cast a late ballot.
	Voters     replicaset.Set
	PeerRanges replica.VerifiedRanges
	// HasPermanentGap means that no peer supplies the audit log entries that the node lacks.
	HasPermanentGap bool
}

// getStandbyRank returns 0 if the node is one of the f+1 readers of the pack of recordIndex, and otherwise its position
// among the remaining voters, from 1. The readers rotate by pack. No invariant depends on this choice.
func (s State) getStandbyRank(recordIndex uint64) int {
	voterCount, position := s.Voters.Count(), slices.Index(s.Voters.ListReplicas(), s.Self)
	if position < 0 {
		return voterCount - s.FaultLimit
	}
	rotation := int(recordIndex / archive.BundleSize % uint64(voterCount))
	return max(0, (position+rotation)%voterCount-s.FaultLimit)
}

// Verifier finds the prefix of the log whose evidence the node may delete. It maintains these invariants:
//
//   - A record whose evidence the node holds enters the prefix only once every bucket is proved to hold it too. The proof is
//     the node's own read, or the ranges of more than f peers that cover the record in the same buckets.
//   - The node's ranges cover only such records, so by induction an honest holder has read each of them there.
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
	// schedule holds the reads of the records beyond prefix.
	schedule *schedule
	// copies is the result of the last pass, or nil. readableCount records were both old enough and archived then.
	copies        *bucketCopies
	readableCount uint64
	ledgerErr     error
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

func (v *Verifier) getEvictionInterval() time.Duration { return min(maxEvictionInterval, v.Delay/2) }

// Run verifies until ctx ends.
func (v *Verifier) Run(ctx context.Context) {
	passes := time.NewTicker(v.getEvictionInterval() / passesPerEviction)
	defer passes.Stop()
	v.schedule = newSchedule(ctx, v.getEvictionInterval())
	defer func() { v.schedule.stop() }()
	warnings := rate.Sometimes{Interval: time.Minute}
	for passCount := 1; ; {
		select {
		case <-ctx.Done():
			return
		case result := <-v.schedule.results:
			v.schedule.finishTask(result)
			v.extendPrefix()
		case <-passes.C:
			err := v.runPass(ctx, passCount%passesPerEviction == 0)
			var failedIndex *uint64
			if failure, isOfCopy := errors.AsType[*copyError](err); isOfCopy {
				failedIndex = &failure.recordIndex
			}
			v.failedIndex.Store(failedIndex)
			if v.isBlocked.Store(err != nil); err != nil && ctx.Err() == nil {
				warnings.Do(func() { v.Logger.Warn("keeping the local copies of old claims", "error", err) })
			}
			passCount++
		}
	}
}

// runPass finds the records that may be read back, and returns the reason why the prefix lacks the next one.
func (v *Verifier) runPass(ctx context.Context, isEvictionDue bool) error {
	dueCount, copies, err := v.inspectLog(ctx)
	if v.copies, v.readableCount = copies, 0; copies == nil {
		v.reported.Store(nil)
		return err
	}
	v.readableCount = min(dueCount, copies.recordCount)
	v.extendPrefix()
	v.raiseEvictionLimit(isEvictionDue)
	if v.prefix.Size < dueCount && v.prefix.Size >= copies.recordCount {
		return fmt.Errorf("a bucket has the claims of only %d records; check that an archiver runs", copies.recordCount)
	}
	return cmp.Or(v.ledgerErr, v.schedule.findFailure(v.prefix.Size))
}

// raiseEvictionLimit takes a step that the replica can make at once, if that is due or large.
func (v *Verifier) raiseEvictionLimit(isDue bool) {
	state := v.GetState()
	if state.IsVoter {
		state.PeerRanges = append(slices.Clip(state.PeerRanges), v.prefix.VerifiedRange)
	}
	if limit := min(v.prefix.Size, v.findPassedSize(state)); isDue || limit >= v.prefix.EvictionLimit+largeStepRecordCount {
		v.prefix.EvictionLimit = max(v.prefix.EvictionLimit, limit)
		v.reportPrefix(state)
	}
}

// inspectLog returns the number of records that are old enough, and the state of the buckets, or nil if nothing may be reported.
// It discards the results on other buckets.
func (v *Verifier) inspectLog(ctx context.Context) (dueCount uint64, _ *bucketCopies, err error) {
	state := v.GetState()
	urls := state.Ledger.GetArchiveURLs()
	if state.HasPermanentGap && len(urls) > 0 {
		if err := v.abandonLeadingGap(state); err != nil {
			return 0, nil, err
		}
	}
	if !state.IsReady || len(urls) == 0 {
		return 0, nil, nil
	}
	if dueCount, err = state.Ledger.CountRecordsBefore(state.Time.Add(-v.Delay)); err != nil {
		return 0, nil, err
	}
	dueCount = min(dueCount, state.CertifiedSize)
	copies, err := v.Buckets.inspectCopies(ctx, urls, state.Scope.Generation)
	if copies == nil && dueCount == 0 {
		return 0, nil, nil
	} else if copies == nil {
		return 0, nil, err
	}
	// A bucket that has returned to an earlier state keeps its ID.
	if v.prefix.Scope != state.Scope || v.prefix.BucketDigest != copies.digest || max(v.prefix.Size, v.schedule.endIndex) > copies.recordCount {
		v.schedule.stop()
		v.schedule = newSchedule(ctx, v.getEvictionInterval())
		v.prefix = replica.VerifiedPrefix{Scope: state.Scope, VerifiedRange: replica.VerifiedRange{BucketDigest: copies.digest}}
		v.checkedLateVoters, _ = lru.New[uint64, replicaset.Set](maxCheckedDecisionCount) // Only a size below 1 fails.
	}
	return dueCount, copies, nil
}

func (v *Verifier) reportPrefix(state State) {
	if state.IsVoter {
		v.prefix.LaterRanges = v.schedule.listVerifiedRanges()
	} else {
		// A learner cannot ask for an absent rationale, so its checks must not count once it is promoted.
		v.prefix.FirstIndex, v.prefix.LaterRanges = v.prefix.Size, nil
	}
	v.reported.Store(new(v.prefix))
}

// extendPrefix adds the records that the node or its peers have read back, starts further reads, and reports the result.
// It passes no record that the archiver has not passed.
func (v *Verifier) extendPrefix() {
	state := v.GetState()
	if v.copies == nil || !state.IsReady || state.Scope != v.prefix.Scope {
		return
	}
	defer v.reportPrefix(state)
	firstStoredIndex, isAfterGap, err := state.Ledger.FindFirstStoredRecord()
	if v.ledgerErr = err; err != nil {
		return
	}
	skippedCount := min(firstStoredIndex, v.copies.recordCount)
	if isAfterGap {
		skippedCount = min(skippedCount, v.findPassedSize(state))
	}
	if skippedCount > v.prefix.Size {
		v.prefix.FirstIndex, v.prefix.Size = skippedCount, skippedCount
	}
	findCoveredEnd := func(firstIndex, endIndex uint64) uint64 {
		records := replica.RecordRange{FirstIndex: firstIndex, EndIndex: min(endIndex, v.copies.recordCount)}
		return state.PeerRanges.FindCoveredEnd(v.prefix.BucketDigest, records, state.FaultLimit)
	}
	v.schedule.extendRange(&v.prefix.VerifiedRange, findCoveredEnd)
	if isAfterGap && v.prefix.Size < firstStoredIndex {
		return
	}
	v.schedule.startTasks(v.readableCount, state.getStandbyRank, findCoveredEnd, func(ctx context.Context, firstIndex, endIndex uint64) func() []recordOutcome {
		check := newPageCheck(v, state)
		return func() []recordOutcome { return check.verifyRecords(ctx, firstIndex, endIndex) }
	})
}

// findPassedSize returns the size that more than f peers have reached in the same buckets.
func (v *Verifier) findPassedSize(state State) uint64 {
	return state.PeerRanges.FindPassedSize(v.prefix.BucketDigest, state.FaultLimit)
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
