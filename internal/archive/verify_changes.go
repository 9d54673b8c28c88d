package archive

import (
	"context"
	"fmt"
	"math/bits"
	"sync"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/concurrency/ticketlock"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const (
	// An archiver deletes keys as soon as the record is certified, and publishes that record within maxCheckpointLag.
	maxCheckpointLag       = 3 * time.Second
	checkpointPollInterval = 250 * time.Millisecond
)

// logChanges holds the records of a log that add to or delete the evidence of earlier ones. It is safe for concurrent use.
type logChanges struct {
	// lateBallotsEnd is the index from which late_ballots records are ignored, because their votes may not be archived yet.
	lateBallotsEnd uint64

	// viewMutex guards view, which covers the records that have been read.
	viewMutex ticketlock.Mutex
	view      *View

	// mutex guards the following fields.
	mutex               sync.Mutex
	newestTime, horizon time.Time
	// erasureIndexes holds the index of each erase_history record by its claim ID.
	erasureIndexes map[string]uint64
	// lateBallots is keyed by decision index.
	lateBallots map[uint64][]record.LateBallot
}

func readLogChanges(ctx context.Context, view *View, lateBallotsEnd uint64) (*logChanges, error) {
	changes := &logChanges{
		lateBallotsEnd: min(lateBallotsEnd, view.Checkpoint.Size), view: view, erasureIndexes: map[string]uint64{}, lateBallots: map[uint64][]record.LateBallot{},
	}
	return changes, changes.readRecords(ctx, view, 0)
}

// readRecords reads the records of view from firstIndex on.
func (c *logChanges) readRecords(ctx context.Context, view *View, firstIndex uint64) error {
	return view.visitBundles(ctx, firstIndex, maxConcurrentBundles, func(_ context.Context, bundle *Bundle) error {
		for index := max(firstIndex, bundle.FirstIndex); index < bundle.FirstIndex+uint64(len(bundle.Records)); index++ {
			var entry record.Entry
			if err := entry.UnmarshalJSON(bundle.Records[index-bundle.FirstIndex]); err != nil {
				return fmt.Errorf("record %d: %w", index, err)
			}
			c.addRecord(index, entry, firstIndex == 0)
		}
		return nil
	})
}

// addRecord takes the time only of a record of the first view, because later records do not make a pending claim overdue.
func (c *logChanges) addRecord(index uint64, entry record.Entry, isOfFirstView bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isOfFirstView && entry.GetTime().After(c.newestTime) {
		c.newestTime = entry.GetTime()
	}
	switch admin := entry.Admin; {
	case entry.LateBallots != nil && index < c.lateBallotsEnd:
		for _, ballot := range entry.LateBallots.Ballots {
			c.lateBallots[ballot.DecisionIndex] = append(c.lateBallots[ballot.DecisionIndex], ballot)
		}
	case admin == nil || !admin.Applied:
	case admin.Command.Action == record.ActionEraseHistory:
		c.erasureIndexes[admin.Command.ClaimID] = index
	case admin.Command.Action == record.ActionSetRetention && admin.Command.Horizon.After(c.horizon):
		c.horizon = admin.Command.Horizon
	}
}

func (c *logChanges) getNewestTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.newestTime
}

func (c *logChanges) getExpectedEvidence(recordIndex uint64) ExpectedEvidence {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return ExpectedEvidence{LateBallots: c.lateBallots[recordIndex]}
}

// findDeletion returns Erased with the index of the erasure, Dropped, or "" if no record permits the deletion of the evidence of event.
func (c *logChanges) findDeletion(event *verify.Event) (_ Absence, erasureIndex uint64) {
	claimID, _, _ := event.Record.GetHistoryPosition()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if erasureIndex, isErased := c.erasureIndexes[claim.GetOriginalID(claimID)]; isErased {
		return Erased, erasureIndex
	}
	if event.Record.GetTime().Before(c.horizon) {
		return Dropped, 0
	}
	return "", 0
}

func (c *logChanges) getHorizon() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.horizon
}

// isSubmittedBeforeHorizon reports whether the decision of event certifies a submission before the horizon. The nodes may
// drop such a claim before a bucket has it, even if it was decided after the horizon.
func (c *logChanges) isSubmittedBeforeHorizon(event *verify.Event) bool {
	decided := event.Record.Decision
	if decided == nil || decided.Timing == nil {
		return false
	}
	return decided.Timing.AdmissionTime.Add(-time.Duration(decided.Timing.LineMilliseconds) * time.Millisecond).Before(c.getHorizon())
}

// countAuthorsWithoutRetainedRationale counts the replicas with a rationale that bundle lacks, and that retention keeps.
// Retention deletes each segment whose number, a time in Unix nanoseconds that the vote signs, precedes the horizon.
func (c *logChanges) countAuthorsWithoutRetainedRationale(bundle *verify.AuditBundle) int {
	var (
		authorMask uint64
		horizon    = c.getHorizon()
	)
	for _, vote := range bundle.ListBallots() {
		if lacksRationale(vote) && !time.Unix(0, int64(evidence.NewRationaleRequest(vote).Segment)).Before(horizon) {
			authorMask |= 1 << uint(vote.Replica)
		}
	}
	return bits.OnesCount64(authorMask)
}

// waitForDeletion is findDeletion for an index that may be newer than the records that have been read.
func (c *logChanges) waitForDeletion(ctx context.Context, event *verify.Event) (Absence, error) {
	deadline := time.Now().Add(maxCheckpointLag)
	c.viewMutex.Lock()
	defer c.viewMutex.Unlock()
	for isLast := false; ; {
		if deletion, _ := c.findDeletion(event); deletion != "" || isLast {
			return deletion, nil
		}
		isLast = time.Now().After(deadline)
		newer, err := c.view.ReadView(ctx)
		switch {
		case err != nil:
			return "", err
		case newer.Checkpoint.Size > c.view.Checkpoint.Size:
			if err := c.readRecords(ctx, newer, c.view.Checkpoint.Size); err != nil {
				return "", err
			}
			c.view = newer
		case !isLast && !delay.Sleep(ctx, checkpointPollInterval):
			return "", ctx.Err()
		}
	}
}
