package archivesim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive"
)

const (
	readTimeout = 3 * time.Second
	// recoveryTimeout limits each wait for the system to repair itself.
	recoveryTimeout = 5 * time.Minute
	recordTimeLag   = 2 * time.Second
)

func (s *simulation) failCheck(name string, err error) {
	s.t.Helper()
	s.t.Fatalf("check %q failed after %v: %v", name, time.Since(s.startTime), err)
}

// waitUntil fails the check that has name unless condition returns nil within recoveryTimeout.
func (s *simulation) waitUntil(name string, condition func() error) {
	s.t.Helper()
	for start := time.Now(); ; time.Sleep(time.Second + time.Since(start)/4) {
		err := condition()
		if err == nil {
			return
		} else if time.Since(start) > recoveryTimeout {
			s.failCheck(name, err)
		}
	}
}

// observeCluster updates the model, and runs the checks that hold during any fault.
func (s *simulation) observeCluster() {
	s.waitUntil("log readable", s.readLog)
	for _, d := range s.decisions {
		if d.firstItems == nil && !d.mayBeDeleted {
			if _, err := s.readAudit(d); err != nil {
				d.firstItems = itemSet{}
			}
		}
	}
	s.checkEvictions()
	_ = s.readPayments() // The feed may be unavailable.
}

// checkEvictions requires two copies of each decision that an honest node has evicted since the last call.
func (s *simulation) checkEvictions() {
	var evictedTime time.Time
	for _, report := range s.listHonestHealth() {
		if reported := time.UnixMilli(report.EvictedTimeMs); reported.After(evictedTime) {
			evictedTime = reported
		}
	}
	evicted := slices.DeleteFunc(slices.Clone(s.decisions), func(d *decisionModel) bool {
		return d.isEvicted || d.mayBeDeleted || !d.decision.Time.Before(evictedTime)
	})
	if len(evicted) == 0 {
		return
	}
	stores := s.listStores()
	if d := evicted[len(evicted)-1]; len(stores) < 2 && !d.decision.Time.Before(s.singleCopyBefore) {
		s.failCheck("eviction", fmt.Errorf("%v is evicted, and %q is one copy", d, s.urls))
	}
	for _, store := range stores {
		content := s.readContent(store.copyObjects())
		for _, d := range evicted {
			if err := d.firstItems.checkIncluded(content.items[d.index]); err != nil && !d.decision.Time.Before(store.excusedBefore) {
				s.failCheck("eviction", fmt.Errorf("%v is evicted, and in %s %w", d, store.name, err))
			}
		}
	}
	for _, d := range evicted {
		d.isEvicted, s.hasEvicted = true, true
		maps.Copy(d.archivedItems, d.firstItems)
		s.countEvent("evicted decision")
	}
}

// readPayments reads the feed from its start, and requires every payment that it has ever shown.
func (s *simulation) readPayments() error {
	ctx, cancel := context.WithTimeout(s.t.Context(), readTimeout)
	defer cancel()
	current := map[uint64][]byte{}
	for page := (client.TrialPaymentPage{}); !page.Complete; {
		var err error
		if page, err = s.client.ReadTrialPayments(ctx, page.Cursor, 1000); err != nil {
			return err
		}
		for _, payment := range page.TrialPayments {
			index := payment.Certificate.Index
			if current[index] = payment.Certificate.Record; s.shownPayments[index] == nil {
				s.shownPayments[index] = current[index]
				s.countEvent("shown payment")
			}
		}
	}
	for index, encoded := range s.shownPayments {
		if !bytes.Equal(current[index], encoded) {
			s.failCheck("payments", fmt.Errorf("the complete feed lacks the shown payment of record %d", index))
		}
	}
	return nil
}

// checkReadable requires that a client can read the items that listExpected returns.
func (s *simulation) checkReadable(decisions []*decisionModel, listExpected func(*decisionModel) itemSet) {
	for _, d := range decisions {
		s.waitUntil("readable", func() error {
			items, readErr := s.readAudit(d)
			if err := listExpected(d).checkIncluded(items); err != nil && !d.mayBeDeleted {
				return fmt.Errorf("%v: %w", d, errors.Join(err, readErr))
			}
			return nil
		})
	}
}

// waitUntilWhole ends all faults, and requires that every bucket becomes whole, and that `archive verify` then agrees with the model.
// It returns the objects of one such bucket.
func (s *simulation) waitUntilWhole() (objects objectMap) {
	s.endFaults()
	for _, store := range s.listStores() {
		var content bucketContent
		s.waitUntil("bucket whole", func() error {
			s.observeCluster()
			objects = store.copyObjects()
			cursor, _ := archive.ReadCursor(s.t.Context(), newMemoryStore(objects, 0), 0, s.generation, archive.CompleteCursor)
			if cursor < uint64(len(s.log)) {
				return fmt.Errorf("%s: the archiver has completed %d of %d records", store.name, cursor, len(s.log))
			}
			content = s.readContent(objects)
			if err := s.checkHoldsEverything(content); err != nil {
				return fmt.Errorf("%s: %w", store.name, err)
			}
			return s.compareVerification(objects, content)
		})
		store.excusedBefore = time.Time{}
	}
	for _, d := range s.decisions {
		maps.Copy(d.archivedItems, d.readItems)
	}
	s.needsArchiver = false
	return objects
}

// compareVerification takes a bucket that holds all that was once readable. Only the loss of all disks can have left it with losses.
func (s *simulation) compareVerification(objects objectMap, content bucketContent) error {
	summary, err := s.verifyObjects(objects)
	hasDeletedLoss, loss := s.findLoss(content)
	switch {
	case err != nil:
		return fmt.Errorf("archive verify refuses a whole bucket: %w", err)
	case loss != nil && summary.LostCount == 0:
		s.failCheck("verify passes", loss)
	case loss != nil && s.generation == 0:
		return loss
	case loss == nil && !hasDeletedLoss && summary.LostCount > 0:
		return fmt.Errorf("archive verify counts %d lost claims in a whole bucket, whose first index is %s", summary.LostCount, objects["committee-0/evidence/000.json"])
	}
	s.hasLosses = summary.LostCount > 0
	return nil
}

func (s *simulation) verifyObjects(objects objectMap) (archive.EvidenceSummary, error) {
	return verifyArchive(s.t.Context(), newMemoryStore(objects, 0), s.config, s.log[len(s.log)-1].Certificate.Checkpoint)
}

// checkFinalState requires every item and payment that was ever shown, from the clients and in every bucket.
func (s *simulation) checkFinalState() {
	s.endFaults()
	s.checkReadable(s.decisions, func(d *decisionModel) itemSet { return d.readItems })
	s.checkVerification(s.waitUntilWhole())
	s.waitUntil("payments readable", s.readPayments)
}
