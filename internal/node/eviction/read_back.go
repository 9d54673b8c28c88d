package eviction

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/proto"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/retrieval"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const (
	// maxConcurrentBatches covers a bucket's latency: with downloads of 200 ms, it allows 1,500 typical claims a second.
	maxConcurrentBatches = 8
	// maxPlannedCheckCount bounds the memory for late_ballots records, each of which can name many decisions.
	maxPlannedCheckCount = 1024
	staleViewDelay       = 2 * time.Millisecond
)

var errScopeChanged = errors.New("the node is recovering, or its buckets have changed")

// copyError means that a bucket's copy of the evidence of a record has failed its check.
type copyError struct {
	error
	recordIndex uint64
}

// pageCheck holds what the checks of consecutive records share.
type pageCheck struct {
	*Verifier
	state State
	// passedCount is the number of records that more than f peers have passed, whether or not they vouch for them.
	passedCount uint64
	// absentSegments holds each segmentKey that nobody can rebuild.
	absentSegments sync.Map
	// checkedLateVoters is that of the Verifier at the start of the check.
	checkedLateVoters *lru.Cache[uint64, replicaset.Set]

	checks        []*copyCheck
	checksByIndex map[uint64]*copyCheck

	failureMutex sync.Mutex
	failure      error
	failedIndex  uint64
}

type segmentKey struct {
	author  uint32
	segment uint64
}

// recordOutcome is the result of the check of one record.
type recordOutcome struct {
	// isLacking means that the node cannot vouch for the record, because a peer may hold more of it.
	isLacking bool
	err       error
}

func newPageCheck(v *Verifier, state State) *pageCheck {
	return &pageCheck{
		Verifier: v, state: state, passedCount: v.findPassedSize(state),
		checkedLateVoters: v.checkedLateVoters, checksByIndex: map[uint64]*copyCheck{},
	}
}

// copyCheck requires the complete evidence of the record of event in every bucket, with all that local and lateBallots describe.
type copyCheck struct {
	event       *verify.Event
	local       *wire.EvidenceState
	lateBallots []record.LateBallot
	// dependentIndex is the first record that cannot be passed without the check.
	dependentIndex uint64
}

// verifyRecords returns the outcomes of [firstIndex, endIndex), or of the prefix that ends with the first failure.
func (c *pageCheck) verifyRecords(ctx context.Context, firstIndex, endIndex uint64) (outcomes []recordOutcome) {
	events, err := c.state.readEvents(firstIndex, endIndex)
	if err != nil {
		return []recordOutcome{{err: err}}
	}
	for _, event := range events {
		outcome := c.planChecks(ctx, event)
		// A learner cannot ask for an absent rationale.
		outcome.isLacking = outcome.isLacking || !c.state.IsVoter
		if outcomes = append(outcomes, outcome); len(c.checks) >= maxPlannedCheckCount {
			c.runChecks(ctx)
		}
		if outcome.err != nil || c.failure != nil {
			break
		}
	}
	c.runChecks(ctx)
	if c.failure != nil {
		outcomes = append(outcomes[:c.failedIndex-firstIndex], recordOutcome{err: c.failure})
	}
	return outcomes
}

// planChecks adds the checks on which the outcome of event depends.
func (c *pageCheck) planChecks(ctx context.Context, event *verify.Event) recordOutcome {
	recordIndex := event.Certificate.Index
	if event.Record.LateBallots != nil {
		return c.planLateBallotChecks(ctx, recordIndex, event.Record.LateBallots.Ballots)
	} else if !archive.HasEvidence(event.Record) {
		return recordOutcome{}
	}
	local, err := c.describeFinalEvidence(ctx, recordIndex)
	if err != nil || local == nil {
		return recordOutcome{err: err}
	}
	isLacking := local.Status != wire.EvidenceStatus_EVIDENCE_STATUS_CLOSED
	if !isLacking || recordIndex >= c.passedCount {
		c.addCheck(&copyCheck{event: event, local: local, dependentIndex: recordIndex})
	}
	return recordOutcome{isLacking: isLacking}
}

func (c *pageCheck) addCheck(check *copyCheck) {
	c.checks, c.checksByIndex[check.event.Certificate.Index] = append(c.checks, check), check
}

// planLateBallotChecks covers the decisions with a vote that followed the close of their tallies. Such a vote can also follow the check of its decision.
func (c *pageCheck) planLateBallotChecks(ctx context.Context, recordIndex uint64, ballots []record.LateBallot) (outcome recordOutcome) {
	for _, ballot := range ballots {
		local, err := c.describeFinalEvidence(ctx, ballot.DecisionIndex)
		if err != nil {
			return recordOutcome{err: fmt.Errorf("its decision %d: %w", ballot.DecisionIndex, err)}
		}
		isAfterClose := replicaset.Set(local.GetAfterCloseMask()).Contains(ballot.Replica)
		if local == nil || local.Status == wire.EvidenceStatus_EVIDENCE_STATUS_CLOSED && !isAfterClose {
			continue
		}
		checkedVoters, _ := c.checkedLateVoters.Peek(ballot.DecisionIndex)
		if outcome.isLacking = outcome.isLacking || !isAfterClose; checkedVoters.Contains(ballot.Replica) || !isAfterClose && recordIndex < c.passedCount {
			continue
		}
		check := c.checksByIndex[ballot.DecisionIndex]
		if check == nil || !proto.Equal(check.local, local) {
			check = &copyCheck{local: local, dependentIndex: recordIndex}
			if check.event, err = c.state.ReadEvent(ballot.DecisionIndex); err != nil {
				return recordOutcome{err: fmt.Errorf("its decision %d: %w", ballot.DecisionIndex, err)}
			}
			c.addCheck(check)
		}
		check.lateBallots = append(check.lateBallots, ballot)
	}
	return outcome
}

// describeFinalEvidence returns nil for evidence that is erased or dropped. It fails while a payment waits for a
// replica's ballot, so that neither that ballot nor its rationale depends on a bucket. Other ballots may follow the eviction.
func (c *pageCheck) describeFinalEvidence(ctx context.Context, recordIndex uint64) (*wire.EvidenceState, error) {
	for {
		state := c.GetState()
		if !state.IsReady || state.Scope != c.state.Scope {
			return nil, errScopeChanged
		}
		missing, err := state.Ledger.ReadAwaitedReplicas(recordIndex)
		missing &= state.Voters
		var local *wire.EvidenceState
		if err == nil {
			local, err = state.Ledger.DescribeEvidence(recordIndex)
		}
		switch {
		case errors.Is(err, claimindex.ErrStaleReader) && delay.Sleep(ctx, staleViewDelay):
		case err != nil, local.Status == wire.EvidenceStatus_EVIDENCE_STATUS_ERASED, local.Status == wire.EvidenceStatus_EVIDENCE_STATUS_DROPPED:
			return nil, err
		case local.Status == wire.EvidenceStatus_EVIDENCE_STATUS_OPEN:
			return nil, errors.New("its tally is still in memory")
		case missing != 0 && local.Status == wire.EvidenceStatus_EVIDENCE_STATUS_CLOSED:
			return nil, fmt.Errorf("its payment waits for the ballots of replicas %v; start or waive them", missing.ListReplicas())
		default:
			return local, nil
		}
	}
}

// runChecks runs and removes the planned checks, and records the failure of the earliest record. It may omit the checks of later ones.
func (c *pageCheck) runChecks(ctx context.Context) {
	slices.SortStableFunc(c.checks, func(left, right *copyCheck) int {
		return cmp.Compare(left.event.Certificate.Index, right.event.Certificate.Index)
	})
	var batches sync.WaitGroup
	defer func() {
		batches.Wait()
		c.checks = nil
		clear(c.checksByIndex)
	}()
	for remaining := c.checks; len(remaining) > 0; {
		packEnd := archive.GetBundleStart(remaining[0].event.Certificate.Index) + archive.BundleSize
		checks := remaining[:sort.Search(len(remaining), func(position int) bool { return remaining[position].event.Certificate.Index >= packEnd })]
		remaining = remaining[len(checks):]
		packs := c.openPacks(ctx, checks)
		for checks = slices.DeleteFunc(checks, c.isNeedless); len(checks) > 0; {
			events := make([]*verify.Event, len(checks))
			for position, check := range checks {
				events[position] = check.event
			}
			for _, pack := range packs {
				events = events[:pack.CountBatchEvents(events)]
			}
			batch := checks[:len(events)]
			if err := c.Buckets.batches.Acquire(ctx, 1); err != nil {
				c.failChecks(err, slices.Concat(checks, remaining)...)
				return
			}
			batches.Go(func() {
				defer c.Buckets.batches.Release(1)
				c.runBatch(ctx, packs, batch, events)
			})
			checks = slices.DeleteFunc(checks[len(batch):], c.isNeedless)
		}
	}
}

// openPacks returns the pack of checks in each bucket. It fails the checks that the indexes refute, which saves their downloads.
func (c *pageCheck) openPacks(ctx context.Context, checks []*copyCheck) []*archive.Pack {
	var (
		urls      = c.state.Ledger.GetArchiveURLs()
		packs     = make([]*archive.Pack, len(urls))
		downloads sync.WaitGroup
	)
	if !slices.ContainsFunc(checks, func(check *copyCheck) bool { return !c.isNeedless(check) }) {
		return nil
	}
	for position, url := range urls {
		downloads.Go(func() {
			opened, err := c.Buckets.openSource(url)
			if err == nil {
				packs[position], err = opened.evidence.OpenPack(ctx, checks[0].event.Certificate.Index)
			}
			if err != nil {
				c.failChecks(fmt.Errorf("%s: %w", url, err), checks...)
				return
			}
			for _, check := range checks {
				if err := checkClosed(packs[position], check.event); err != nil {
					c.failChecks(fmt.Errorf("%s: %w", url, err), check)
				}
			}
		})
	}
	downloads.Wait()
	return packs
}

// isNeedless reports whether check, or one that an earlier record needs, has failed.
func (c *pageCheck) isNeedless(check *copyCheck) bool {
	c.failureMutex.Lock()
	defer c.failureMutex.Unlock()
	return c.failure != nil && check.dependentIndex >= c.failedIndex
}

// failChecks keeps the failure of the earliest record.
func (c *pageCheck) failChecks(err error, checks ...*copyCheck) {
	c.failureMutex.Lock()
	defer c.failureMutex.Unlock()
	for _, check := range checks {
		if c.failure == nil || check.dependentIndex < c.failedIndex {
			c.failedIndex, c.failure = check.dependentIndex, &copyError{err, check.event.Certificate.Index}
			if index := check.event.Certificate.Index; index != check.dependentIndex {
				c.failure = fmt.Errorf("its decision %d: %w", index, c.failure)
			}
		}
	}
}

// runBatch runs checks, whose events must fit one batch of each of packs.
func (c *pageCheck) runBatch(ctx context.Context, packs []*archive.Pack, checks []*copyCheck, events []*verify.Event) {
	batches := make([]*archive.AuditBatch, len(packs))
	var downloads sync.WaitGroup
	for position, pack := range packs {
		downloads.Go(func() { batches[position] = pack.DownloadBatch(ctx, events) })
	}
	downloads.Wait()
	for _, check := range checks {
		if c.isNeedless(check) {
			continue
		}
		if err := c.verifyCopies(ctx, check, batches); err != nil {
			c.failChecks(err, check)
		}
	}
	for _, batch := range batches {
		batch.Release()
	}
}

// verifyCopies runs check. batches is indexed like the URLs of the buckets.
func (c *pageCheck) verifyCopies(ctx context.Context, check *copyCheck, batches []*archive.AuditBatch) error {
	checker := &archive.CopyChecker{Verifier: c.Buckets.verifier, Event: check.event, Expected: archive.NewExpectedEvidence(check.local)}
	checker.Expected.LateBallots, checker.Texts = check.lateBallots, batches[0].GetTextBuffer()
	hasClaim := check.local.Status == wire.EvidenceStatus_EVIDENCE_STATUS_CLOSED
	// A loss is final for a claim that the node neither has nor is about to fetch.
	mayBeLost := !hasClaim && (c.state.Scope.MissingEntryCount == 0 || c.state.HasPermanentGap)
	for position, url := range c.state.Ledger.GetArchiveURLs() {
		if err := c.verifyCopy(ctx, checker, batches[position]); err != nil && (!mayBeLost || !errors.Is(err, archive.ErrLost)) {
			return fmt.Errorf("%s: %w", url, err)
		}
	}
	if hasClaim && check.local.AfterCloseMask != 0 {
		c.checkedLateVoters.Add(check.event.Certificate.Index, replicaset.Set(check.local.AfterCloseMask))
	}
	return nil
}

func (c *pageCheck) verifyCopy(ctx context.Context, checker *archive.CopyChecker, batch *archive.AuditBatch) error {
	sealed, err := batch.GetAudit(ctx, checker.Event)
	if err != nil {
		return err
	}
	c.verification.Lock()
	bundle, err := checker.CheckCopy(sealed)
	c.verification.Unlock()
	// A learner holds no shards.
	if err != nil || !c.state.IsVoter {
		return err
	}
	return c.checkAbsentRationales(ctx, batch.Pack, checker.Event.Certificate.Index, bundle)
}

// checkAbsentRationales lets up to f authors lack a rationale whose absence the holders have proved to the archiver. Such an author
// is faulty, and could otherwise stop the eviction by supplying it only to the nodes. For any other, the nodes must prove the absence.
func (c *pageCheck) checkAbsentRationales(ctx context.Context, pack *archive.Pack, recordIndex uint64, bundle *verify.AuditBundle) error {
	var (
		requests []*wire.RationaleRequest
		authors  replicaset.Set
	)
	for _, vote := range bundle.ListBallots() {
		if request := evidence.NewRationaleRequest(vote); request != nil && vote.Rationale == nil && vote.RationaleBytes == nil {
			requests = append(requests, request)
			authors.Add(vote.Replica)
		}
	}
	for _, request := range requests {
		if authors.Count() <= c.state.FaultLimit && !replicaset.Set(pack.Slots[recordIndex].UnreachableVoters).Contains(int(request.Author)) {
			continue
		}
		if err := c.checkAbsence(ctx, request); err != nil {
			return fmt.Errorf("%s lacks the rationale of replica %d: %w", pack.GetIndexKey(), request.Author, err)
		}
	}
	return nil
}

// checkAbsence fails unless the nodes cannot rebuild the rationale, even with the holders that do not answer. A silent holder
// may be a faulty author, but nothing tells that from an honest one that is down.
func (c *pageCheck) checkAbsence(ctx context.Context, request *wire.RationaleRequest) error {
	key := segmentKey{request.Author, request.Segment}
	if _, isAbsent := c.absentSegments.Load(key); isAbsent {
		return nil
	}
	switch _, err := c.RetrieveRationale(ctx, int(request.Author), codec.Locator{Segment: request.Segment, Digest: [32]byte(request.Digest)}); {
	case err == nil:
		return errors.New("the nodes have it")
	case errors.Is(err, retrieval.ErrDropped), errors.Is(err, retrieval.ErrUnavailable) && !errors.Is(err, retrieval.ErrNoQuorum):
		c.absentSegments.Store(key, true)
		return nil
	default:
		return fmt.Errorf("%w; start, replace or remove the voters that do not answer", err)
	}
}
