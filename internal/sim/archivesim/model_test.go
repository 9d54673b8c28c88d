package archivesim

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// item is a claim, a vote or a rationale of one decision.
type item struct {
	kind    string
	replica int
	digest  string
}

const (
	kindClaim      = "claim"
	kindVote       = "vote"
	kindSecondVote = "second vote"
	kindRationale  = "rationale"
)

type itemSet map[item]bool

func newItem(kind string, replica int, content []byte) item {
	return item{kind, replica, fmt.Sprintf("%.6x", sha256.Sum256(content))}
}

func listItems(bundle *verify.AuditBundle) itemSet {
	items := itemSet{newItem(kindClaim, -1, bundle.Claim.Encode()): true}
	for position, vote := range bundle.ListBallots() {
		kind := kindVote
		if position >= len(bundle.Votes) {
			kind = kindSecondVote
		}
		items[newItem(kind, vote.Replica, vote.Proof.Item)] = true
		if text, isPresent := vote.GetRationale(); isPresent {
			items[newItem(kindRationale, vote.Replica, text)] = true
		}
	}
	return items
}

// checkIncluded fails unless actual has every item of s.
func (s itemSet) checkIncluded(actual itemSet) error {
	var missing []item
	for expected := range s {
		if !actual[expected] {
			missing = append(missing, expected)
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("%d of %d items are missing: %v", len(missing), len(s), missing)
	}
	return nil
}

func (s itemSet) selectKind(kind string) itemSet {
	selected := maps.Clone(s)
	maps.DeleteFunc(selected, func(held item, _ bool) bool { return held.kind != kind })
	return selected
}

func (s itemSet) hasItem(kind string, replica int) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(s)), func(held item) bool { return held.kind == kind && held.replica == replica })
}

// decisionModel holds what clients have seen of one decision. It omits the items of liars, who may show what they never store.
type decisionModel struct {
	index    uint64
	decision *claim.Decision
	// readItems holds every item that was once readable. firstItems holds those of the first read, which precedes any eviction.
	readItems, firstItems itemSet
	// archivedItems holds those that must survive the loss of all disks.
	archivedItems itemSet
	// lateVoters holds the replicas that late_ballots records name.
	lateVoters []int

	isErased, isEvicted bool
	// mayBeDeleted is set by an erasure or a retention horizon.
	mayBeDeleted bool
}

func (d *decisionModel) String() string {
	return fmt.Sprintf("record %d (claim %s)", d.index, d.decision.ClaimID)
}

// bucketModel holds the faults that a store has had.
type bucketModel struct {
	*memoryStore
	name string
	// excusedBefore is the time before which a decision may have been evicted although the store lacks it. The nodes have
	// read those back before the store was damaged or added. It is zero once the store is whole again.
	excusedBefore time.Time
	// earlierStates holds the objects after each operation.
	earlierStates []objectMap
	isDeleted     bool
}

// bucketContent is what the objects of a bucket decrypt to. No completeness check of the product contributes to it.
type bucketContent struct {
	// recordCount is the size of the checkpoint, or 0 unless the bucket has all those records, in the current log.
	recordCount uint64
	items       map[uint64]itemSet
	// missingRationaleCounts counts the votes that name a rationale which the bucket lacks.
	missingRationaleCounts map[uint64]int
}

func (s *simulation) readContent(objects objectMap) bucketContent {
	ctx, store := s.t.Context(), newMemoryStore(objects, 0)
	content := bucketContent{recordCount: s.countRecords(ctx, store), items: map[uint64]itemSet{}, missingRationaleCounts: map[uint64]int{}}
	reader, packs := archive.NewEvidenceReader(store, 0), map[uint64]*archive.Pack{}
	for _, d := range s.decisions {
		start := archive.GetBundleStart(d.index)
		if packs[start] == nil {
			packs[start], _ = reader.OpenPack(ctx, start) // A corrupt index gives an empty pack.
		}
		if bundle, err := packs[start].ReadAudit(ctx, d.index, s.log[d.index].Certificate.Record); err == nil {
			content.items[d.index], content.missingRationaleCounts[d.index] = listItems(bundle), len(bundle.ListMissingRationales())
		}
	}
	return content
}

func (s *simulation) countRecords(ctx context.Context, store *memoryStore) uint64 {
	view, err := archive.OpenNewestView(ctx, store, s.config, 0)
	if err != nil || view.Generation != s.generation {
		return 0
	}
	for start := uint64(0); start < view.Checkpoint.Size; start += archive.BundleSize {
		bundle, err := view.ReadBundle(ctx, start)
		if err != nil {
			return 0
		}
		for offset, encoded := range bundle.Records {
			if index := int(start) + offset; index < len(s.log) && !bytes.Equal(encoded, s.log[index].Certificate.Record) {
				return 0
			}
		}
	}
	return view.Checkpoint.Size
}

// checkHoldsEverything fails unless content has the whole log and every item that was once readable, and no erased one.
func (s *simulation) checkHoldsEverything(content bucketContent) error {
	if content.recordCount < uint64(len(s.log)) {
		return fmt.Errorf("it has %d of %d records", content.recordCount, len(s.log))
	}
	for _, d := range s.decisions {
		if d.isErased && content.items[d.index] != nil {
			return fmt.Errorf("it has the erased %v", d)
		}
		if err := d.readItems.checkIncluded(content.items[d.index]); err != nil && !d.mayBeDeleted {
			return fmt.Errorf("%v: %w", d, err)
		}
	}
	return nil
}

// findLoss returns the first absence for which `archive verify` must fail, or nil. A bucket may lack the rationales of f authors.
// hasDeletedLoss reports such an absence in a decision that may be deleted.
func (s *simulation) findLoss(content bucketContent) (hasDeletedLoss bool, _ error) {
	for _, d := range s.decisions {
		var loss error
		switch items := content.items[d.index]; {
		case items == nil:
			loss = errors.New("the claim is missing")
		case slices.ContainsFunc(d.lateVoters, func(replica int) bool { return !items.hasItem(kindVote, replica) }):
			loss = fmt.Errorf("a late ballot of the replicas %v is missing", d.lateVoters)
		case content.missingRationaleCounts[d.index] > cluster.ComputeFaultLimit(s.nodeCount):
			loss = fmt.Errorf("%d rationales are missing", content.missingRationaleCounts[d.index])
		}
		if loss != nil && !d.mayBeDeleted {
			return hasDeletedLoss, fmt.Errorf("%v: %w", d, loss)
		}
		hasDeletedLoss = hasDeletedLoss || loss != nil && !d.isErased
	}
	return hasDeletedLoss, nil
}

// readLog adds the new records to the model.
func (s *simulation) readLog() error {
	ctx := s.t.Context()
	size, err := s.client.GetLogSize(ctx, 0)
	for err == nil && uint64(len(s.log)) < size {
		var events []verify.Event
		events, err = s.client.ReadLog(ctx, 0, uint64(len(s.log)), int(size)-len(s.log))
		for _, event := range events {
			s.addRecord(event)
		}
	}
	return err
}

func (s *simulation) addRecord(event verify.Event) {
	s.log = append(s.log, event)
	if decided := event.Record.Decision; decided != nil {
		d := &decisionModel{index: event.Certificate.Index, decision: decided, readItems: itemSet{}, archivedItems: itemSet{}}
		s.decisions = append(s.decisions, d)
		s.applyHorizon(d)
	}
	if executed := event.Record.Admin; executed != nil && executed.Applied {
		s.applyDeletion(executed.Command)
	}
	if late := event.Record.LateBallots; late != nil {
		for _, ballot := range late.Ballots {
			d := s.decisions[slices.IndexFunc(s.decisions, func(d *decisionModel) bool { return d.index == ballot.DecisionIndex })]
			d.lateVoters = append(d.lateVoters, ballot.Replica)
			s.countEvent(fmt.Sprintf("late ballot on %s", d.decision.Outcome))
			if d.isEvicted {
				s.countEvent("late ballot after an eviction")
			}
		}
	}
}

func (s *simulation) applyDeletion(command record.AdminCommand) {
	switch command.Action {
	case record.ActionEraseHistory:
		s.countEvent("erasure")
		for _, d := range s.decisions {
			if claim.GetOriginalID(d.decision.ClaimID) == command.ClaimID {
				d.isErased, d.mayBeDeleted = true, true
			}
		}
	case record.ActionSetRetention:
		s.countEvent("retention horizon")
		s.horizon = command.Horizon
		for _, d := range s.decisions {
			s.applyHorizon(d)
		}
	}
}

func (s *simulation) applyHorizon(d *decisionModel) {
	// The record time of a submission lags behind the clock.
	d.mayBeDeleted = d.mayBeDeleted || s.submissionTimes[d.decision.ClaimID].Before(s.horizon.Add(recordTimeLag))
}

// readAudit adds what a client can read of d to the model, and returns it.
func (s *simulation) readAudit(d *decisionModel) (itemSet, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), readTimeout)
	defer cancel()
	bundle, err := s.client.GetAttemptAudit(ctx, d.decision.ClaimID, d.decision.Attempt)
	if err != nil {
		return nil, err
	}
	if d.isErased {
		s.failCheck("erased", fmt.Errorf("%v is readable", d))
	}
	items := listItems(bundle)
	maps.DeleteFunc(items, func(read item, _ bool) bool { return slices.Contains(s.liarReplicas, read.replica) })
	if maps.Copy(d.readItems, items); d.firstItems == nil {
		d.firstItems = itemSet{}
		if time.Since(d.decision.Time) < evictionDelay {
			d.firstItems = items
		}
	}
	return items, nil
}

// listStores returns the distinct stores of the current URLs.
func (s *simulation) listStores() (stores []*bucketModel) {
	for _, url := range s.urls {
		stores = append(stores, s.findStore(url))
	}
	return slices.Compact(stores)
}

func (s *simulation) findStore(url string) *bucketModel {
	return s.stores[slices.IndexFunc(s.stores, func(store *bucketModel) bool { return strings.HasPrefix(url, store.name+"-") })]
}
