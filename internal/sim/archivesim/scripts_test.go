package archivesim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// runScript runs fixed operations on 4 nodes with two URLs, and then the final checks.
func runScript(t *testing.T, storeCount int, script func(*simulation), liarBehaviors ...string) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, layout{nodeCount: 4, archiverCount: 1, urlCount: 2, storeCount: storeCount, liarBehaviors: liarBehaviors}, rand.New(rand.NewPCG(0, 0)), map[string]int{})
		script(s)
		s.checkFinalState()
	})
}

func TestTakeoverOfOneBucketWithTwoURLs(t *testing.T) {
	selection.SkipUnlessSelected(t)
	runScript(t, 1, func(s *simulation) { s.loseAllDisks(false, false) })
}

func TestAliasOfABucketWithoutAnIDIsNoSecondCopy(t *testing.T) {
	selection.SkipUnlessSelected(t)
	runScript(t, 2, func(s *simulation) {
		s.waitUntilEvicted()
		s.waitUntilWhole()
		s.stopArchivers()
		s.stores[0].editObjects(func(objects objectMap) { delete(objects, archive.GetIdentityKey(0)) })
		require.ErrorContains(s.t, s.setArchives([]string{s.urls[0], s.addURL(s.stores[0])}, false), "only one copy")
	})
}

func TestArchiveExtendsTheCheckpointOfAnEpochWithoutRecords(t *testing.T) {
	selection.SkipUnlessSelected(t)
	runScript(t, 2, func(s *simulation) {
		s.replaceVoter()
		objects := s.waitUntilWhole()
		last := s.log[len(s.log)-1]
		require.NotNil(s.t, last.Record.Epoch)
		time.Sleep(5 * time.Second)
		events, err := s.client.ReadLog(s.t.Context(), 0, last.Certificate.Index, 1)
		require.NoError(s.t, err)
		require.Len(s.t, events[0].Certificate.Epochs, int(last.Record.Epoch.Epoch))
		// The bucket keeps the checkpoint that the previous epoch has signed.
		objects["committee-0/generation-0/checkpoint"] = []byte(events[0].Certificate.Epochs[last.Record.Epoch.Epoch-1].Checkpoint)
		delete(objects, fmt.Sprintf("committee-0/generation-0/epochs/%d.json", last.Record.Epoch.Epoch))
		_, err = verifyArchive(s.t.Context(), newMemoryStore(objects, 0), s.config, events[0].Certificate.Checkpoint)
		require.NoError(s.t, err)
	})
}

func TestRepairedSlotWithAWithheldRationaleIsNotLost(t *testing.T) {
	selection.SkipUnlessSelected(t)
	runScript(t, 2, func(s *simulation) {
		// The nodes delete the shards of a claim before its votes, so the first repair lacks the rationales.
		s.waitUntilEvicted()
		s.waitUntilWhole()
		s.stores[1].setRates(outageRates)
		s.stores[0].editObjects(func(objects objectMap) {
			for _, key := range objects.listKeys("/evidence/000/") {
				delete(objects, key)
			}
		})
		s.stores[0].excusedBefore = s.getReadBackTime()
		time.Sleep(25 * time.Second)
		require.Contains(s.t, string(s.stores[0].copyObjects()["committee-0/evidence/000.json"]), "unreadable_extents")
	}, "withhold")
}

func TestNodesKeepAClaimThatEitherBucketLacks(t *testing.T) {
	selection.SkipUnlessSelected(t)
	for storeIndex := range 2 {
		runScript(t, 2, func(s *simulation) {
			store := s.stores[storeIndex]
			earlier := store.copyObjects()
			start := time.Now()
			// Eviction trails the newest archived claims, and no node may read a claim back before the damage.
			for range 5 {
				s.decideClaims(1)
			}
			time.Sleep(time.Until(start.Add(evictionDelay - evidenceDelay/2)))
			s.stopArchivers()
			require.NotEqual(s.t, earlier.listKeys("/evidence/000/"), store.copyObjects().listKeys("/evidence/000/"))
			store.editObjects(func(objects objectMap) {
				maps.DeleteFunc(objects, func(key string, _ []byte) bool { return strings.Contains(key, "/evidence/000/") && earlier[key] == nil })
			})
			s.runLoad()
		})
	}
}
