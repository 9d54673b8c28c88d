package archivesim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/cli/admin"
)

// addStore returns the URL of a new store.
func (s *simulation) addStore() string {
	store := &bucketModel{memoryStore: newMemoryStore(objectMap{}, s.random.Uint64()), name: fmt.Sprint("s3://bucket", len(s.stores)), earlierStates: []objectMap{{}}}
	s.stores = append(s.stores, store)
	return s.addURL(store)
}

func (s *simulation) addURL(store *bucketModel) string {
	url := fmt.Sprint(store.name, "-", len(s.allURLs))
	s.allURLs = append(s.allURLs, url)
	s.storesByURL.Store(url, store.memoryStore)
	return url
}

// getReadBackTime returns a time from which no node can have read a decision back.
func (s *simulation) getReadBackTime() time.Time {
	if youngest := time.Now().Add(-evictionDelay); youngest.After(s.restoreTime) {
		return youngest
	}
	return s.restoreTime
}

// failBucket makes requests to one store fail until the faults end.
func (s *simulation) failBucket(rates failureRates) {
	if store := drawElement(s, s.listStores()); !store.isDeleted {
		store.setRates(rates)
	}
}

// destroyData passes destroy a store whose data has another copy, in the other store or on the nodes. It first adds or
// refills the other store if the fault assumptions require that.
func (s *simulation) destroyData(destroy func(*bucketModel)) {
	if len(s.listStores()) == 1 && !s.singleCopyBefore.IsZero() {
		s.endFaults()
		s.requireArchives([]string{s.urls[0], s.addStore()}, false)
	}
	store := drawElement(s, s.listStores())
	if slices.ContainsFunc(s.listStores(), func(other *bucketModel) bool { return other != store && !other.excusedBefore.IsZero() }) {
		s.waitUntilWhole()
	}
	s.observeCluster()
	destroy(store)
	store.excusedBefore, s.needsArchiver = s.getReadBackTime(), true
}

func (s *simulation) emptyBucket() {
	s.destroyData(func(store *bucketModel) { store.editObjects(func(objects objectMap) { clear(objects) }) })
}

func (s *simulation) deleteBucket() {
	s.destroyData((*bucketModel).deleteStore)
}

func (b *bucketModel) deleteStore() {
	b.isDeleted = true
	b.setRates(outageRates)
	b.editObjects(func(objects objectMap) { clear(objects) })
}

func (s *simulation) rollBackBucket() {
	s.destroyData(func(store *bucketModel) {
		earlier := drawElement(s, store.earlierStates)
		store.editObjects(func(objects objectMap) {
			clear(objects)
			maps.Copy(objects, earlier)
		})
		// The earlier state may name an earlier owner.
		s.needsTakeover = true
	})
}

// damageObjects affects about half of the evidence and the tiles. It lets the newest claims reach the bucket, so that no node has read them back.
func (s *simulation) damageObjects() {
	s.destroyData(func(store *bucketModel) {
		s.decideClaims(2)
		time.Sleep(2*evidenceDelay + evidenceDelay/2)
		store.editObjects(func(objects objectMap) {
			for _, key := range slices.Concat(objects.listKeys("/evidence/"), s.listTileKeys(maps.Clone(objects))) {
				if s.random.IntN(2) == 0 {
					s.damageObject(objects, key, isIndexKey(key) || s.random.IntN(2) == 0)
				}
			}
		})
	})
}

// changeArchives keeps one URL and adds those of listAdded. The command runs during the current faults, and may refuse.
// Half of the dropped stores are deleted.
func (s *simulation) changeArchives(listAdded func(kept *bucketModel) []string) {
	keptURL := drawElement(s, s.urls)
	urls := append(listAdded(s.findStore(keptURL)), keptURL)
	s.random.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	if s.findStore(keptURL).isDeleted {
		return
	}
	previousStores, deletesDropped := s.listStores(), s.random.IntN(2) == 0
	if err := s.setArchives(urls, false); err == nil {
		s.countEvent("accepted set-archive")
	} else {
		s.t.Logf("set-archive has refused: %v", err)
		s.countEvent("refused set-archive")
	}
	for _, store := range previousStores {
		if deletesDropped && !slices.Contains(s.listStores(), store) {
			store.deleteStore()
		}
	}
}

// moveArchive replaces both buckets, which stay readable and become stale.
func (s *simulation) moveArchive() {
	s.endFaults()
	for range 2 {
		s.requireArchives([]string{s.urls[len(s.urls)-1], s.addStore()}, false)
	}
}

func (s *simulation) requireArchives(urls []string, abandonsCurrent bool) {
	s.waitUntil("set-archive", func() error { return s.setArchives(urls, abandonsCurrent) })
}

// setArchives requires that the command drops no last copy.
func (s *simulation) setArchives(urls []string, abandonsCurrent bool) error {
	s.observeCluster()
	previousStores, hadEvicted, decisions := s.listStores(), s.hasEvicted, s.decisions
	err := s.runCommand(10*time.Second, func(ctx context.Context, session *admin.Session) error {
		if s.generation > 0 {
			session.AllowLostEvidence()
		}
		_, err := session.SetArchive(ctx, urls, abandonsCurrent)
		return err
	})
	s.readArchiveURLs()
	stores := s.listStores()
	for _, dropped := range previousStores {
		if slices.Contains(stores, dropped) || abandonsCurrent {
			continue
		}
		if len(stores) == 1 && hadEvicted {
			s.failCheck("set-archive", fmt.Errorf("%q holds evicted claims once", s.urls))
		}
		kept := stores[slices.IndexFunc(stores, func(store *bucketModel) bool { return slices.Contains(previousStores, store) })]
		keptContent, droppedContent := s.readContent(kept.copyObjects()), s.readContent(dropped.copyObjects())
		for _, d := range decisions {
			held := maps.Clone(d.readItems)
			maps.DeleteFunc(held, func(read item, _ bool) bool { return !droppedContent.items[d.index][read] })
			if err := held.checkIncluded(keptContent.items[d.index]); err != nil && !d.mayBeDeleted {
				s.failCheck("set-archive", fmt.Errorf("only the dropped %s has %v: %w", dropped.name, d, err))
			}
		}
	}
	return err
}

// readArchiveURLs takes the URLs from the log, after any command in flight has taken effect.
func (s *simulation) readArchiveURLs() {
	time.Sleep(time.Second)
	s.waitUntil("log readable", s.readLog)
	previousStores := s.listStores()
	if len(previousStores) > 1 {
		s.singleCopyBefore = s.getReadBackTime()
	}
	s.urls = s.config.Archives
	for _, event := range s.log {
		if command := event.Record.Admin; command != nil && command.Applied && command.Command.Archives != nil {
			s.urls = command.Command.Archives
		}
	}
	for _, store := range s.listStores() {
		if !slices.Contains(previousStores, store) {
			store.excusedBefore = s.singleCopyBefore
		}
	}
}

// replaceDeletedBucket follows the runbook for a lost bucket.
func (s *simulation) replaceDeletedBucket() {
	keptURLs := slices.DeleteFunc(slices.Clone(s.urls), func(url string) bool { return s.findStore(url).isDeleted })
	if len(keptURLs) < len(s.urls) {
		s.requireArchives(append(keptURLs, s.addStore()), true)
	}
}
