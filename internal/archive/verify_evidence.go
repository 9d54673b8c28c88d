package archive

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const (
	// maxPendingAge is how long before the newest record a claim must be archived. It exceeds the archiver's promise of 60 s.
	maxPendingAge = 5 * time.Minute
	// maxInFlightTime is how long after the retention horizon a claim can be decided and still be dropped.
	maxInFlightTime = time.Hour
)

// EvidenceSummary counts the records that have a claim.
type EvidenceSummary struct {
	IntactCount, ErasedCount, DroppedCount uint64
	// PendingCount is the number of the newest records, whose evidence is not archived or not complete yet.
	PendingCount uint64
	// LostCount is the number of records that the index lists as Lost, or with LostVoters. Nothing certifies that.
	LostCount uint64
	// MissingRationaleCount is the number of votes without their rationale, which a Byzantine author can withhold.
	MissingRationaleCount uint64
}

// evidenceCheck is one call of VerifyEvidence.
type evidenceCheck struct {
	view   *View
	reader *EvidenceReader
	// completeIndex is the value of CompleteCursor.
	completeIndex uint64

	// mutex guards the following fields.
	mutex      sync.Mutex
	summary    EvidenceSummary
	newestTime time.Time
	horizon    time.Time
	// erasureIndexes holds the index of each erase_history record by its claim ID.
	erasureIndexes map[string]uint64
	// lateVoters holds, by decision index, a mask of the replicas whose ballots a late_ballots record names.
	lateVoters map[uint64]uint64
}

// VerifyEvidence recomputes every decision from its archived claim and votes, and checks every rationale. It accepts
// an absence only for a reason in the log. It fails at the first object that is missing, corrupt or stale.
func (v *View) VerifyEvidence(ctx context.Context) (_ EvidenceSummary, err error) {
	check := &evidenceCheck{view: v, reader: NewEvidenceReader(v.objects, v.Committee), erasureIndexes: map[string]uint64{}, lateVoters: map[uint64]uint64{}}
	if check.completeIndex, err = ReadCursor(ctx, v.objects, v.Committee, v.Generation, CompleteCursor); err != nil {
		return EvidenceSummary{}, err
	}
	if err = v.visitBundles(ctx, maxConcurrentBundles, check.collectChanges); err == nil {
		err = v.visitBundles(ctx, runtime.GOMAXPROCS(0), check.checkPack)
	}
	return check.summary, err
}

// visitBundles calls visit with every verified bundle, in any order.
func (v *View) visitBundles(ctx context.Context, concurrency int, visit func(context.Context, *Bundle) error) error {
	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(concurrency)
	for index := uint64(0); index < v.Checkpoint.Size && readContext.Err() == nil; index += BundleSize {
		reads.Go(func() error {
			bundle, err := v.ReadBundle(readContext, index)
			if err != nil {
				return err
			}
			return visit(readContext, bundle)
		})
	}
	return errors.Join(reads.Wait(), ctx.Err())
}

// collectChanges notes the records that add to or delete the evidence of earlier ones.
func (c *evidenceCheck) collectChanges(_ context.Context, bundle *Bundle) error {
	entries := make([]record.Entry, len(bundle.Records))
	for offset, encoded := range bundle.Records {
		if err := entries[offset].UnmarshalJSON(encoded); err != nil {
			return fmt.Errorf("record %d: %w", bundle.FirstIndex+uint64(offset), err)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for offset, entry := range entries {
		if entry.GetTime().After(c.newestTime) {
			c.newestTime = entry.GetTime()
		}
		switch admin := entry.Admin; {
		case entry.LateBallots != nil && bundle.FirstIndex+uint64(offset) < c.completeIndex:
			for _, ballot := range entry.LateBallots.Ballots {
				c.lateVoters[ballot.DecisionIndex] |= 1 << ballot.Replica
			}
		case admin == nil || !admin.Applied:
		case admin.Command.Action == record.ActionEraseHistory:
			c.erasureIndexes[admin.Command.ClaimID] = bundle.FirstIndex + uint64(offset)
		case admin.Command.Action == record.ActionSetRetention && admin.Command.Horizon.After(c.horizon):
			c.horizon = admin.Command.Horizon
		}
	}
	return nil
}

func (c *evidenceCheck) checkPack(ctx context.Context, bundle *Bundle) error {
	pack, err := c.reader.OpenPack(ctx, bundle.FirstIndex)
	if err == nil {
		err = pack.Prefetch(ctx)
	}
	for offset := 0; offset < len(bundle.Records) && err == nil; offset++ {
		var event *verify.Event
		if event, err = bundle.ProveRecord(bundle.FirstIndex + uint64(offset)); err == nil && HasEvidence(event.Record) {
			err = c.checkRecord(ctx, pack, event)
		}
	}
	return err
}

func (c *evidenceCheck) checkRecord(ctx context.Context, pack *Pack, event *verify.Event) error {
	index, recordTime := event.Certificate.Index, event.Record.GetTime()
	claimID, _, _ := event.Record.GetHistoryPosition()
	slot := pack.FindSlot(index, event.Certificate.Record)
	erasureIndex, isErased := c.erasureIndexes[claim.GetOriginalID(claimID)]
	counter, missingCount := &c.summary.IntactCount, 0
	audit, err := pack.ReadAudit(ctx, index, event.Certificate.Record)
	switch {
	case (slot == nil || slot.IsOpen) && index < c.completeIndex:
		return fmt.Errorf("%s: it is missing or stale, because it lacks claim %s of record %d", pack.GetIndexKey(), claimID, index)
	case slot == nil && c.newestTime.Sub(recordTime) > maxPendingAge:
		return fmt.Errorf("%w; the archiver has completed only the first %d records", err, c.completeIndex)
	case slot == nil:
		counter = &c.summary.PendingCount
	case slot.Absence != "" && isErased:
		counter = &c.summary.ErasedCount
	case isErased && erasureIndex < c.completeIndex:
		return fmt.Errorf("%s: it is stale, because it holds the keys of claim %s, which record %d erases", pack.GetIndexKey(), claimID, erasureIndex)
	case slot.Absence != "" && !c.horizon.IsZero() && recordTime.Before(c.horizon.Add(maxInFlightTime)):
		counter = &c.summary.DroppedCount
	case errors.Is(err, ErrLost):
		counter = &c.summary.LostCount
	case slot.Absence != "":
		return newCorruptError(pack.GetIndexKey(), fmt.Errorf("it lists record %d as %q, but no record up to the checkpoint deletes claim %s", index, slot.Absence, claimID))
	case err != nil:
		return err
	default:
		if err := c.checkAudit(event, slot, audit); err != nil {
			return newCorruptError(pack.GetIndexKey(), fmt.Errorf("claim %s of record %d: %w", claimID, index, err))
		}
		if missingCount = len(audit.ListMissingRationales()); slot.LostVoters&^record.NewBallotSet(audit.Votes, nil).First != 0 {
			counter = &c.summary.LostCount
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	*counter++
	c.summary.MissingRationaleCount += uint64(missingCount)
	return nil
}

func (c *evidenceCheck) checkAudit(event *verify.Event, slot *Slot, audit *verify.AuditBundle) error {
	required := record.BallotSet{First: slot.Ballots.First | slot.Ballots.AfterClose | c.lateVoters[event.Certificate.Index]&^slot.LostVoters, Second: slot.Ballots.Second}
	if omitted := required.Subtract(record.NewBallotSet(audit.Votes, audit.SecondVotes)); omitted != (record.BallotSet{}) {
		return fmt.Errorf("the index is stale, because it lacks the ballots in the masks %+v", omitted)
	}
	return c.view.verifier.VerifyRecordAudit(event, audit)
}
