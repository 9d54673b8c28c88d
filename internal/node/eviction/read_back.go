package eviction

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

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
	// maxConcurrentAudits covers a bucket's latency: with reads of 100 ms, it allows 1,280 a second.
	maxConcurrentAudits = 128
	staleViewDelay      = 2 * time.Millisecond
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
	packs packSet
	// passedCount is the number of records that more than f peers have passed, whether or not they vouch for them.
	passedCount uint64
	// absentSegments holds each segmentKey that nobody can rebuild.
	absentSegments sync.Map
	// verification confines the decoding and the checks of bundles to one processor, which leaves the others to decisions.
	verification sync.Mutex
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

func newPageCheck(ctx context.Context, v *Verifier, state State) *pageCheck {
	return &pageCheck{Verifier: v, state: state, packs: packSet{buckets: v.Buckets, ctx: ctx}, passedCount: v.findAgreedSize(state, math.MaxUint64)}
}

// verifyRecords returns the outcomes of [firstIndex, endIndex), or of a prefix that includes a failure.
func (c *pageCheck) verifyRecords(ctx context.Context, firstIndex, endIndex uint64) []recordOutcome {
	var (
		outcomes  = make([]recordOutcome, endIndex-firstIndex)
		checks    errgroup.Group
		hasFailed atomic.Bool
	)
	checks.SetLimit(maxConcurrentAudits)
	startedCount := 0
	for ; startedCount < len(outcomes) && !hasFailed.Load(); startedCount++ {
		position := startedCount
		checks.Go(func() error {
			if outcomes[position] = c.verifyRecord(ctx, firstIndex+uint64(position)); outcomes[position].err != nil {
				hasFailed.Store(true)
			}
			return nil
		})
	}
	_ = checks.Wait()
	return outcomes[:startedCount]
}

func (c *pageCheck) verifyRecord(ctx context.Context, recordIndex uint64) recordOutcome {
	entry, err := c.state.Ledger.ReadEntry(recordIndex)
	switch {
	case err == nil && entry.LateBallots != nil:
		return c.verifyLateBallots(ctx, recordIndex, entry.LateBallots.Ballots)
	case err != nil || !archive.HasEvidence(entry):
		return recordOutcome{err: err}
	}
	local, err := c.describeFinalEvidence(ctx, recordIndex)
	if err != nil || local == nil {
		return recordOutcome{err: err}
	}
	isLacking := local.Status != wire.EvidenceStatus_EVIDENCE_STATUS_CLOSED
	if isLacking && recordIndex < c.passedCount {
		return recordOutcome{isLacking: true}
	}
	return recordOutcome{isLacking, c.verifyCopies(ctx, recordIndex, local, nil)}
}

// verifyLateBallots checks the decisions with a vote that followed the close of their tallies. Such a vote can also follow the check of its decision.
func (c *pageCheck) verifyLateBallots(ctx context.Context, recordIndex uint64, ballots []record.LateBallot) (outcome recordOutcome) {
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
		if err := c.verifyCopies(ctx, ballot.DecisionIndex, local, []record.LateBallot{ballot}); err != nil {
			return recordOutcome{err: fmt.Errorf("its decision %d: %w", ballot.DecisionIndex, err)}
		}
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

// verifyCopies fails unless every bucket has the complete evidence of the record, with all that local and lateBallots describe.
func (c *pageCheck) verifyCopies(ctx context.Context, recordIndex uint64, local *wire.EvidenceState, lateBallots []record.LateBallot) error {
	event, err := c.state.ReadEvent(recordIndex)
	if err != nil {
		return err
	}
	expected, hasClaim := archive.NewExpectedEvidence(local), local.Status == wire.EvidenceStatus_EVIDENCE_STATUS_CLOSED
	expected.LateBallots = lateBallots
	// A loss is final for a claim that the node neither has nor is about to fetch.
	mayBeLost := !hasClaim && (c.state.Scope.MissingEntryCount == 0 || c.state.HasPermanentGap)
	for _, url := range c.state.Ledger.GetArchiveURLs() {
		if err := c.verifyCopy(ctx, url, event, expected); err != nil && (!mayBeLost || !errors.Is(err, archive.ErrLost)) {
			return &copyError{fmt.Errorf("%s: %w", url, err), recordIndex}
		}
	}
	if hasClaim && local.AfterCloseMask != 0 {
		c.checkedLateVoters.Add(recordIndex, replicaset.Set(local.AfterCloseMask))
	}
	return nil
}

func (c *pageCheck) verifyCopy(ctx context.Context, url string, event *verify.Event, expected archive.ExpectedEvidence) error {
	index := event.Certificate.Index
	pack, _, err := c.packs.openFinalPack(url, event)
	if err != nil {
		return err
	}
	sealed, err := pack.DownloadAudit(ctx, index, event.Certificate.Record)
	if err != nil {
		return err
	}
	c.verification.Lock()
	bundle, err := sealed.CheckEvidence(c.Buckets.verifier, event, expected)
	c.verification.Unlock()
	// A learner holds no shards.
	if err != nil || !c.state.IsVoter {
		return err
	}
	return c.checkAbsentRationales(ctx, pack, index, bundle)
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
