package bench

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/bench/history"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const (
	feedPageSize        = 4096
	maxReadBackCount    = 20_000
	maxTallyCount       = 2_000
	maxAuditCount       = 32
	readBackConcurrency = 256
	auditConcurrency    = 4
)

// Checked counts the checks that followed the load.
type Checked struct {
	FeedDecisions  int `json:"feed_decisions"`
	FinalReads     int `json:"final_reads"`
	AuditBundles   int `json:"audit_bundles"`
	Tallies        int `json:"tallies"`
	Evidence       int `json:"evidence"`
	PreloadedReads int `json:"preloaded_reads,omitzero"`
}

// finalState is what the cluster reports after the run.
type finalState struct {
	checked  Checked
	statuses []record.Status
	// loadReadCount is the number of recorded reads that precede the final ones.
	loadReadCount int
}

// readBack asks the cluster for what the clients saved: the whole feed, and a sample by quorum
// reads and as audit bundles. It also fetches the replica statuses and the evidence.
func (r *run) readBack(ctx context.Context, feedCursor string) finalState {
	final := finalState{loadReadCount: len(r.recorder.GetReads())}
	// One unreadable item ends the read-back, because every further one could take as long.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fetch := func(description string, call func() error) {
		if err := r.retryUnavailable(ctx, call); err != nil && ctx.Err() == nil {
			r.recorder.RecordUnreadable(description, err)
			cancel()
		}
	}
	fetch("the status", func() (err error) {
		final.statuses, err = r.target.client.GetStatus(ctx)
		return err
	})
	for _, status := range final.statuses {
		for _, replica := range status.Replicas {
			if replica.Standing == record.Excluded {
				r.recorder.RecordExcluded(history.Replica{Committee: status.Committee, Index: replica.Index})
			}
		}
	}
	fetch("the evidence", func() error {
		events, err := r.target.client.ListEvidence(ctx)
		for index := range events {
			r.recorder.RecordEvent(&events[index])
		}
		final.checked.Evidence = len(events)
		return err
	})

	final.checked.PreloadedReads = r.readPreloaded(ctx, fetch)
	saved := r.sampleSavedDecisions()
	final.checked.FinalReads = forEach(ctx, saved, readBackConcurrency, func(decision *history.Decision) {
		fetch(decision.String(), func() error {
			read := r.performRead(ctx, r.target.service, decision.ClaimID, false)
			if r.recorder.RecordRead(read); read.Status == history.ReadRefused {
				return client.ErrUnavailable
			}
			return nil
		})
	})
	// An audit returns the newest result of a claim ID, which only a commit is certain to be.
	commits := slices.DeleteFunc(saved, func(decision *history.Decision) bool { return !decision.IsCommit() })
	var hasUnawaitedBallots atomic.Bool
	final.checked.AuditBundles = forEach(ctx, commits[:min(len(commits), maxAuditCount)], auditConcurrency, func(decision *history.Decision) {
		fetch("the audit bundle of "+decision.ClaimID, func() error {
			bundle, err := r.target.client.GetAudit(ctx, decision.ClaimID)
			if err == nil {
				r.recorder.RecordAudit(decision, bundle)
				if !decision.SupportsFinalization() && slices.ContainsFunc(bundle.Votes, func(vote verify.AuditVote) bool { return vote.Late && !bundle.Inputs.Awaited[vote.Replica] }) {
					hasUnawaitedBallots.Store(true)
				}
			}
			return err
		})
	})
	exportCursor := ""
	fetch("the votes", func() error { return r.readVotes(ctx, &exportCursor, &final.checked.Tallies) })
	// The feed is last, because it must hold every decision that the reads above have seen.
	readFeed := func() error { return r.readFeed(ctx, &feedCursor, &final.checked.FeedDecisions) }
	fetch("the feed", readFeed)
	// Before rules version 5, late dissent can follow a commit until its attempt expires. It needs a ballot that the commit did not await.
	if (hasUnawaitedBallots.Load() || len(r.recorder.ListLateDissents()) > 0) && r.sleepUntil(ctx, r.Scenario.Duration+history.DecisionDeadline) {
		fetch("the feed", readFeed)
	}
	return final
}

// retryUnavailable repeats call until it has an answer, for as long as promise 5 allows.
func (r *run) retryUnavailable(ctx context.Context, call func() error) error {
	for deadline := time.Now().Add(history.DecisionDeadline); ; {
		if err := call(); !errors.Is(err, client.ErrUnavailable) || time.Now().After(deadline) || !r.sleepUntil(ctx, r.getOffset()+retryDelay) {
			return err
		}
	}
}

// sampleSavedDecisions returns up to maxReadBackCount saved decisions in random order.
func (r *run) sampleSavedDecisions() []*history.Decision {
	var saved []*history.Decision
	for _, attempt := range r.recorder.GetAttempts() {
		if attempt.Decision != nil {
			saved = append(saved, attempt.Decision)
		}
	}
	rand.Shuffle(len(saved), func(i, j int) { saved[i], saved[j] = saved[j], saved[i] })
	return saved[:min(len(saved), maxReadBackCount)]
}

// readFeed records the feed from *cursor to its end, and advances *cursor.
func (r *run) readFeed(ctx context.Context, cursor *string, decisionCount *int) error {
	for deadline := r.getOffset() + history.DecisionDeadline; ; {
		page, err := r.target.client.ReadFeed(ctx, *cursor, feedPageSize)
		// The client returns cached pages after ctx has ended, but forEach records none of their decisions.
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if page.Cursor == *cursor {
			// The feed ends at the size that nodes have announced, which can trail the newest result.
			if r.recorder.AreAllRecordsInFeed() || r.getOffset() > deadline {
				r.recorder.RecordFeedEnd()
				return nil
			}
			r.sleepUntil(ctx, r.getOffset()+retryDelay)
		}
		*cursor = page.Cursor
		*decisionCount += forEach(ctx, page.Results, runtime.GOMAXPROCS(0), func(result verify.Result) { r.recorder.RecordFeedResult(&result) })
		for index := range page.Events {
			event := &page.Events[index]
			if r.recorder.RecordEvent(event); event.Record.Finalization != nil {
				r.recorder.RecordFinalizationTime(event, r.getOffset())
			}
		}
	}
}

// readVotes records the votes of the run's first maxTallyCount decisions, and advances *cursor.
func (r *run) readVotes(ctx context.Context, cursor *string, tallyCount *int) error {
	request := client.ExportRequest{Claims: true}
	for _, attempt := range r.recorder.GetAttempts() {
		if decided := attempt.Decision; decided != nil && (request.Since.IsZero() || decided.Time.Before(request.Since)) {
			request.Since = decided.Time
		}
	}
	for hasMore := !request.Since.IsZero(); hasMore && *tallyCount < maxTallyCount; hasMore = *cursor != "" {
		page, err := r.target.client.ReadExport(ctx, request, *cursor)
		if err != nil {
			return err
		}
		*cursor = page.Cursor
		for _, line := range page.Lines {
			if line.Audit != nil && r.recorder.RecordVotes(line.Audit) {
				*tallyCount++
			}
		}
	}
	return nil
}

// forEach calls visit for the items until ctx ends, and returns the number of calls.
func forEach[T any](ctx context.Context, items []T, concurrency int, visit func(T)) int {
	var (
		workers   sync.WaitGroup
		nextIndex atomic.Int64
	)
	for range concurrency {
		workers.Go(func() {
			for ctx.Err() == nil {
				index := int(nextIndex.Add(1)) - 1
				if index >= len(items) {
					return
				}
				visit(items[index])
			}
		})
	}
	workers.Wait()
	return min(int(nextIndex.Load()), len(items))
}
