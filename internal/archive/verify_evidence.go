package archive

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/verify"
)

const (
	// maxPendingAge is how long before the newest record a claim must be archived. It exceeds the archiver's promise of 60 s.
	maxPendingAge = 5 * time.Minute
	// maxPackReadCount bounds the reads of a pack whose index changes during each of them.
	maxPackReadCount = 5
	// A batch takes 30 ms to check, and about 200 ms to download from a distant bucket.
	packsPerProcessor, maxConcurrentPacks = 8, 64
)

// EvidenceSummary counts the records that have a claim.
type EvidenceSummary struct {
	IntactCount, ErasedCount, DroppedCount uint64
	// PendingErasureCount is the number of erased records whose history still has declared facts in a snapshot. ErasedCount omits them.
	PendingErasureCount uint64
	// PendingCount is the number of the newest records, whose evidence is not archived yet.
	PendingCount uint64
	// LostCount is the number of records that lack their claim, a vote that the log names, the content of a damaged extent, or
	// the rationales of more than f authors, unless retention has let the nodes delete those. Nothing certifies a loss.
	LostCount uint64
	// MissingRationaleCount is the number of votes without their rationale, which a Byzantine author can withhold.
	MissingRationaleCount uint64
}

func (s *EvidenceSummary) addCounts(other EvidenceSummary) {
	s.IntactCount += other.IntactCount
	s.ErasedCount += other.ErasedCount
	s.DroppedCount += other.DroppedCount
	s.PendingCount += other.PendingCount
	s.LostCount += other.LostCount
	s.MissingRationaleCount += other.MissingRationaleCount
}

// evidenceCheck is one reading of all evidence of a bucket.
type evidenceCheck struct {
	view    *View
	reader  *EvidenceReader
	changes *logChanges
	// completeIndex is the value of CompleteCursor.
	completeIndex uint64
	// checkFurther, if set, is called for each pack that has passed.
	checkFurther func(context.Context, []checkedRecord) error
	// processors keeps the checks from preempting each other, which empties their caches.
	processors *semaphore.Weighted

	mutex   sync.Mutex
	summary EvidenceSummary
	// erasedHistories holds the original claim ID of each record that summary counts as erased, by record index.
	erasedHistories map[uint64]string
}

// checkedRecord holds the verified bundle of a record, or nil, and a slot that describes it.
type checkedRecord struct {
	event *verify.Event
	Copy
	isLost bool
}

// VerifyEvidence recomputes every decision from its archived claim and votes, and checks every rationale. It accepts
// an absence only for a reason in the log. It fails at the first object that is missing, corrupt or stale.
func (v *View) VerifyEvidence(ctx context.Context) (EvidenceSummary, error) {
	return v.verifyEvidence(ctx, nil)
}

func (v *View) verifyEvidence(ctx context.Context, checkFurther func(context.Context, []checkedRecord) error) (_ EvidenceSummary, err error) {
	check := &evidenceCheck{view: v, reader: NewEvidenceReader(v.objects, v.Committee), checkFurther: checkFurther, erasedHistories: map[uint64]string{}}
	// A corrupt cursor stops an archiver's task and the eviction.
	for _, name := range []string{RecentCursor, RetentionCursor} {
		if _, err := ReadCursor(ctx, v.objects, v.Committee, v.Generation, name); err != nil {
			return EvidenceSummary{}, err
		}
	}
	if check.completeIndex, err = ReadCursor(ctx, v.objects, v.Committee, v.Generation, CompleteCursor); err != nil {
		return EvidenceSummary{}, err
	}
	if check.changes, err = readLogChanges(ctx, v, check.completeIndex); err == nil {
		concurrency := runtime.GOMAXPROCS(0)
		check.processors = semaphore.NewWeighted(int64(concurrency))
		// checkFurther needs all bundles of a pack in memory.
		if checkFurther == nil {
			concurrency = max(concurrency, min(packsPerProcessor*concurrency, maxConcurrentPacks))
		}
		err = v.visitBundles(ctx, 0, concurrency, check.checkCurrentPack)
	}
	if err == nil && len(check.erasedHistories) > 0 {
		err = check.countPendingErasures(ctx)
	}
	return check.summary, err
}

// countPendingErasures must follow the checks of all packs. The archiver keeps a spare snapshot, which can precede an erasure.
func (c *evidenceCheck) countPendingErasures(ctx context.Context) error {
	hasFacts, err := c.view.findHistoriesWithSnapshotFacts(ctx)
	for _, originalID := range c.erasedHistories {
		if hasFacts[originalID] {
			c.summary.ErasedCount--
			c.summary.PendingErasureCount++
		}
	}
	return err
}

// checkCurrentPack repeats a failed check if an archiver has replaced the index, and may thus have deleted parts, meanwhile.
func (c *evidenceCheck) checkCurrentPack(ctx context.Context, bundle *Bundle) (failure error) {
	var failedVersion bucket.Version
	for range maxPackReadCount {
		pack, err := c.reader.OpenPack(ctx, bundle.FirstIndex)
		if err != nil {
			return err
		}
		if failure != nil && pack.Version == failedVersion {
			break
		}
		if failure, failedVersion = c.checkPack(ctx, pack, bundle), pack.Version; failure == nil {
			break
		}
	}
	return failure
}

func (c *evidenceCheck) checkPack(ctx context.Context, pack *Pack, bundle *Bundle) error {
	var (
		summary EvidenceSummary
		records []checkedRecord
		events  []*verify.Event
		slots   = map[uint64]*Slot{}
	)
	for offset := range bundle.Records {
		event, err := bundle.ProveRecord(bundle.FirstIndex + uint64(offset))
		if err != nil {
			return err
		}
		if HasEvidence(event.Record) {
			events = append(events, event)
		}
	}
	for len(events) > 0 {
		count := pack.CountBatchEvents(events)
		checked, err := c.checkBatch(ctx, pack, events[:count], &summary, slots)
		if err != nil {
			return err
		}
		records = append(records, checked...)
		events = events[count:]
	}
	// An auditor need not have the permission to read versions. The archiver's scrub has it.
	if err := pack.CheckEarlierVersions(ctx, slots); errors.Is(err, ErrRationaleRemoved) {
		return err
	}
	if c.checkFurther != nil {
		if err := c.checkFurther(ctx, records); err != nil {
			return err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.summary.addCounts(summary)
	return nil
}

// checkBatch describes the content of events in slots, and returns the records that checkFurther needs.
func (c *evidenceCheck) checkBatch(ctx context.Context, pack *Pack, events []*verify.Event, summary *EvidenceSummary, slots map[uint64]*Slot) (records []checkedRecord, _ error) {
	batch := pack.DownloadBatch(ctx, events)
	defer batch.Release()
	if err := c.processors.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.processors.Release(1)
	for _, event := range events {
		checked, err := c.checkRecord(ctx, batch, event, summary)
		if err != nil {
			return nil, err
		}
		if slots[event.Certificate.Index] = checked.Slot; c.checkFurther != nil {
			records = append(records, checked)
		}
	}
	return records, nil
}

// checkRecord counts event in summary.
func (c *evidenceCheck) checkRecord(ctx context.Context, batch *AuditBatch, event *verify.Event, summary *EvidenceSummary) (checkedRecord, error) {
	pack := batch.Pack
	index, slot := event.Certificate.Index, pack.FindSlot(event.Certificate.Index, event.Certificate.Record)
	claimID, _, _ := event.Record.GetHistoryPosition()
	checked := checkedRecord{event: event, Copy: Copy{Slot: slot}}
	switch {
	case (slot == nil || slot.IsOpen) && index < c.completeIndex:
		return checked, fmt.Errorf("%s: it is missing or stale, because it lacks claim %s of record %d", pack.GetIndexKey(), claimID, index)
	case slot == nil:
		return checked, c.countPending(pack, event, summary)
	case slot.Absence != "":
		return c.checkAbsence(ctx, pack, checked, summary)
	}
	if deletion, erasureIndex := c.changes.findDeletion(event); deletion == Erased && erasureIndex < c.completeIndex {
		return checked, fmt.Errorf("%s: it is stale, because it holds the keys of claim %s, which record %d erases", pack.GetIndexKey(), claimID, erasureIndex)
	}
	sealed, err := batch.GetAudit(ctx, event)
	if err != nil {
		return checked, err
	}
	expected := c.changes.getExpectedEvidence(index)
	checker := CopyChecker{Verifier: c.view.verifier, Event: event, Expected: expected}
	if c.checkFurther == nil {
		checker.Texts = batch.GetTextBuffer()
	}
	if checked.Bundle, err = checker.CheckCopy(sealed); err != nil && (!slot.IsOpen || !errors.Is(err, ErrIncomplete)) {
		return checked, fmt.Errorf("claim %s: %w", claimID, err)
	}
	checked.Slot = DescribeBundle(checked.Bundle, slot, expected)
	missingCount := len(checked.Bundle.ListMissingRationales())
	lacksHonestRationale := c.changes.countAuthorsWithoutRetainedRationale(checked.Bundle) > c.getFaultLimit(event)
	if lacksHonestRationale && index >= c.completeIndex {
		// The complete cursor has yet to look in the other bucket.
		return checked, c.countPending(pack, event, summary)
	}
	checked.isLost = checked.Slot.LostVoters != 0 || len(slot.UnreadableExtents) > 0 || lacksHonestRationale
	if summary.MissingRationaleCount += uint64(missingCount); checked.isLost {
		summary.LostCount++
	} else {
		summary.IntactCount++
	}
	return checked, nil
}

// countPending fails if the evidence of event is overdue.
func (c *evidenceCheck) countPending(pack *Pack, event *verify.Event, summary *EvidenceSummary) error {
	if c.changes.getNewestTime().Sub(event.Record.GetTime()) > maxPendingAge {
		return fmt.Errorf("%s: record %d: %w; the archiver has completed only the first %d records", pack.GetIndexKey(), event.Certificate.Index, ErrIncomplete, c.completeIndex)
	}
	summary.PendingCount++
	return nil
}

func (c *evidenceCheck) getFaultLimit(event *verify.Event) int {
	if decided := event.Record.Decision; decided != nil {
		return c.view.GetChain().FindMembership(decided.MembershipEpoch).GetFaultLimit()
	}
	return 0
}

// checkAbsence is checkRecord for a slot without extents.
func (c *evidenceCheck) checkAbsence(ctx context.Context, pack *Pack, checked checkedRecord, summary *EvidenceSummary) (checkedRecord, error) {
	absence := checked.Slot.Absence
	claimID, _, _ := checked.event.Record.GetHistoryPosition()
	deletion, _ := c.changes.findDeletion(checked.event)
	if deletion == "" && checked.Slot.IsDeleted() {
		var err error
		if deletion, err = c.changes.waitForDeletion(ctx, checked.event); err != nil {
			return checked, err
		}
	}
	switch {
	case deletion == Erased:
		summary.ErasedCount++
		c.mutex.Lock()
		c.erasedHistories[checked.event.Certificate.Index] = claim.GetOriginalID(claimID)
		c.mutex.Unlock()
	case deletion == Dropped:
		summary.DroppedCount++
	case absence == Lost && c.changes.isSubmittedBeforeHorizon(checked.event):
		// The slot stays lost, because another bucket may still have the claim.
		summary.DroppedCount++
		return checked, nil
	case absence == Lost:
		summary.LostCount++
		checked.isLost = true
		return checked, nil
	default:
		return checked, newCorruptError(pack.GetIndexKey(),
			fmt.Errorf("it lists record %d as %q, but no record up to the checkpoint deletes claim %s", checked.event.Certificate.Index, absence, claimID))
	}
	checked.Slot = &Slot{Absence: deletion}
	return checked, nil
}
