package eviction

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/retrieval"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const (
	// maxPassInterval separates the reports. Each eviction copies the shard file at its boundary, so they are not frequent.
	maxPassInterval = time.Minute
	// A replica waits standbyPassCount passes longer than the voter before it, except for the first f+1. It then finds
	// the work done, unless one of those has failed.
	standbyPassCount = 2
	// maxConcurrentAudits covers a bucket's latency: with reads of 100 ms, it allows 1,280 a second.
	maxConcurrentAudits = 128
	pageTallyCount      = 1024
	staleViewDelay      = 2 * time.Millisecond
)

// State is what a Verifier needs to know of its node.
type State struct {
	CertifiedLog
	IsReady    bool
	Generation uint32
	// Time is the ledger's.
	Time time.Time
	// StandbyRank is 0 for the first f+1 voters, and rises by 1 for each further one.
	StandbyRank int
	FaultLimit  int
	// Voters are the replicas that can still cast a late ballot.
	Voters replicaset.Set
	// AgreedSize is the prefix of the audit log that more than f voters have verified.
	AgreedSize uint64
	// HasPermanentGap means that no peer supplies the audit log entries that the node lacks.
	HasPermanentGap bool
}

// Verifier finds the prefix of the audit log whose final bundles every bucket holds.
type Verifier struct {
	Buckets *Buckets
	// Delay is the age from which a claim is read back.
	Delay             time.Duration
	GetState          func() State
	RetrieveRationale func(ctx context.Context, author int, locator codec.Locator) ([]byte, error)
	// AbandonGap is auditlog.Log.AbandonGap.
	AbandonGap func(endIndex uint64) error
	Logger     *slog.Logger

	prefix    atomic.Pointer[replica.VerifiedPrefix]
	isBlocked atomic.Bool

	urls []string
	// hasSkippedGap is set once a gap has turned out to be permanent. Later tallies may have their claims in it.
	hasSkippedGap bool
}

// GetPrefix returns the result so far. It is safe for concurrent use.
func (v *Verifier) GetPrefix() replica.VerifiedPrefix {
	if prefix := v.prefix.Load(); prefix != nil {
		return *prefix
	}
	return replica.VerifiedPrefix{}
}

// IsBlocked reports whether the last pass has stopped at a claim that is old enough. It is safe for concurrent use.
func (v *Verifier) IsBlocked() bool { return v.isBlocked.Load() }

func (v *Verifier) getPassInterval() time.Duration { return min(maxPassInterval, v.Delay/2) }

// Run verifies until ctx ends.
func (v *Verifier) Run(ctx context.Context) {
	warnings := rate.Sometimes{Interval: time.Minute}
	for next := time.Now().Add(v.getPassInterval()); delay.Sleep(ctx, time.Until(next)); {
		next = time.Now().Add(v.getPassInterval())
		err := v.runPass(ctx, next)
		if v.isBlocked.Store(err != nil); err != nil && ctx.Err() == nil {
			warnings.Do(func() { v.Logger.Warn("keeping the local copies of old claims", "error", err) })
		}
	}
}

// runPass starts no page after deadline.
func (v *Verifier) runPass(ctx context.Context, deadline time.Time) error {
	state, prefix := v.GetState(), v.GetPrefix()
	if state.HasPermanentGap && len(state.Ledger.GetArchiveURLs()) > 0 {
		if err := v.abandonLeadingGap(state); err != nil {
			return err
		}
	}
	if !state.IsReady {
		return nil
	}
	if urls := state.Ledger.GetArchiveURLs(); prefix.Generation != state.Generation || !slices.Equal(urls, v.urls) {
		prefix, v.urls = replica.VerifiedPrefix{Generation: state.Generation}, urls
	}
	defer func() { v.prefix.Store(&prefix) }()
	if hasSecondCopy, err := v.Buckets.hasSecondCopy(ctx, v.urls); !hasSecondCopy {
		return err
	}
	maxTime := state.Time.Add(-v.Delay - time.Duration(state.StandbyRank*standbyPassCount)*v.getPassInterval())
	for ; state.IsReady && state.Generation == prefix.Generation && time.Now().Before(deadline); state = v.GetState() {
		prefix.Size = max(prefix.Size, state.AgreedSize)
		page, err := state.Ledger.ListClosedTallies(prefix.Size, maxTime, pageTallyCount)
		if err != nil {
			return err
		}
		verifiedCount, err := v.verifyTallies(ctx, state, page.Tallies)
		// Only the entry of a closed tally is certain to count the predecessors that later tallies need.
		if verifiedCount > 0 {
			prefix.Size = page.Tallies[verifiedCount-1].EntryIndex + 1
		}
		switch {
		case err != nil:
			return err
		case page.Gap != nil && !state.HasPermanentGap:
			return nil
		case page.Gap != nil:
			v.reportPermanentGap(page.Gap)
			prefix.Size, v.hasSkippedGap = page.Gap.EndIndex, true
		case verifiedCount < pageTallyCount:
			return nil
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
	v.reportPermanentGap(gap)
	return v.AbandonGap(gap.EndIndex)
}

func (v *Verifier) reportPermanentGap(gap *wire.ArchiveGap) {
	v.Logger.Warn("no peer has supplied these claims and votes, so only the archive may have them", "first_index", gap.FirstIndex, "end_index", gap.EndIndex)
}

// pageCheck holds what the checks of one page share.
type pageCheck struct {
	*Verifier
	state State
	packs packSet
	// absentSegments holds each segmentKey that nobody can rebuild.
	absentSegments sync.Map
	// verification confines the decoding and the checks of bundles to one processor, which leaves the others to decisions.
	verification sync.Mutex
}

type segmentKey struct {
	author      uint32
	segment     uint64
	mayBeFaulty bool
}

// verifyTallies returns the number of tallies before the first failure, and that failure.
func (v *Verifier) verifyTallies(ctx context.Context, state State, tallies []auditlog.ClosedTally) (verifiedCount int, err error) {
	check, failures := &pageCheck{Verifier: v, state: state, packs: packSet{buckets: v.Buckets, ctx: ctx}}, make([]error, len(tallies))
	var (
		audits    errgroup.Group
		hasFailed atomic.Bool
	)
	audits.SetLimit(maxConcurrentAudits)
	for position := 0; position < len(tallies) && !hasFailed.Load(); position++ {
		audits.Go(func() error {
			// The node may evict a claim during its check, once other nodes have verified it.
			if err := check.verifyRecord(ctx, tallies[position].RecordIndex); err != nil && tallies[position].EntryIndex >= v.GetState().AgreedSize {
				failures[position] = err
				hasFailed.Store(true)
			}
			return nil
		})
	}
	_ = audits.Wait()
	if position := slices.IndexFunc(failures, func(err error) bool { return err != nil }); position >= 0 {
		return position, fmt.Errorf("record %d: %w", tallies[position].RecordIndex, failures[position])
	}
	return len(tallies), nil
}

// describeFinalEvidence fails while a replica may still vote on the record, because it must be able to read the claim.
func (c *pageCheck) describeFinalEvidence(ctx context.Context, recordIndex uint64) (*wire.EvidenceState, error) {
	for {
		state := c.GetState()
		if !state.IsReady || state.Generation != c.state.Generation {
			return nil, errors.New("the node is recovering")
		}
		missing, err := state.Ledger.ReadMissingReplicas(recordIndex)
		missing &= state.Voters
		var local *wire.EvidenceState
		if err == nil {
			local, err = state.Ledger.DescribeEvidence(recordIndex)
		}
		switch {
		case errors.Is(err, claimindex.ErrStaleReader) && delay.Sleep(ctx, staleViewDelay):
		case err == nil && missing != 0 && local.Status == wire.EvidenceStatus_EVIDENCE_STATUS_CLOSED:
			return nil, fmt.Errorf("the commit is open and lacks the ballots of replicas %v; start them, or resolve the claim", missing.ListReplicas())
		default:
			return local, err
		}
	}
}

func (c *pageCheck) verifyRecord(ctx context.Context, recordIndex uint64) error {
	local, err := c.describeFinalEvidence(ctx, recordIndex)
	switch {
	case err != nil, local.Status == wire.EvidenceStatus_EVIDENCE_STATUS_ERASED, local.Status == wire.EvidenceStatus_EVIDENCE_STATUS_DROPPED:
		return err
	case local.Status == wire.EvidenceStatus_EVIDENCE_STATUS_OPEN:
		return errors.New("its tally is still in memory")
	case local.Status != wire.EvidenceStatus_EVIDENCE_STATUS_CLOSED && c.hasSkippedGap:
		return nil
	case local.Status != wire.EvidenceStatus_EVIDENCE_STATUS_CLOSED:
		return errors.New("the node lacks its claim or its votes")
	}
	event, err := c.state.ReadEvent(recordIndex)
	if err != nil {
		return err
	}
	expected := record.BallotSet{First: local.FirstMask, Second: local.SecondMask, AfterClose: local.AfterCloseMask}
	for _, url := range c.urls {
		if err := c.verifyCopy(ctx, url, event, expected); err != nil {
			return fmt.Errorf("%s: %w", url, err)
		}
	}
	return nil
}

func (c *pageCheck) verifyCopy(ctx context.Context, url string, event *verify.Event, expected record.BallotSet) error {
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
	bundle, err := sealed.OpenBundle(archive.WithRationales)
	if err == nil {
		err = c.Buckets.verifyBundle(pack, event, bundle)
	}
	c.verification.Unlock()
	if err != nil {
		return err
	}
	archived := record.NewBallotSet(bundle.Votes, bundle.SecondVotes)
	archived.AfterClose = pack.Slots[index].Ballots.AfterClose & archived.First
	if absent := expected.Subtract(archived); absent != (record.BallotSet{}) {
		return fmt.Errorf("%s lacks the ballots %+v", pack.GetIndexKey(), absent)
	}
	return c.checkAbsentRationales(ctx, pack, index, bundle)
}

// checkAbsentRationales lets up to f authors lack a rationale. A faulty one can withhold it from the archiver and supply
// it to the nodes, and would otherwise stop the eviction for good. If more lack one, the nodes must lack those too.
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
	mayBeFaulty := authors.Count() <= c.state.FaultLimit
	for _, request := range requests {
		// The archiver asks again for a rationale whose holders were unreachable.
		if mayBeFaulty && !replicaset.Set(pack.Slots[recordIndex].UnreachableVoters).Contains(int(request.Author)) {
			continue
		}
		if err := c.checkAbsence(ctx, request, mayBeFaulty); err != nil {
			return fmt.Errorf("%s lacks the rationale of replica %d: %w", pack.GetIndexKey(), request.Author, err)
		}
	}
	return nil
}

// checkAbsence fails unless the nodes cannot rebuild the rationale. A faulty author may be its own silent holder.
func (c *pageCheck) checkAbsence(ctx context.Context, request *wire.RationaleRequest, mayBeFaulty bool) error {
	key := segmentKey{request.Author, request.Segment, mayBeFaulty}
	if _, isAbsent := c.absentSegments.Load(key); isAbsent {
		return nil
	}
	switch _, err := c.RetrieveRationale(ctx, int(request.Author), codec.Locator{Segment: request.Segment, Digest: [32]byte(request.Digest)}); {
	case err == nil:
		return errors.New("the nodes have it")
	case errors.Is(err, retrieval.ErrDropped), errors.Is(err, retrieval.ErrUnavailable) && !errors.Is(err, retrieval.ErrNoQuorum),
		mayBeFaulty && errors.Is(err, retrieval.ErrHoldersUnreachable):
		c.absentSegments.Store(key, true)
		return nil
	default:
		return err
	}
}
