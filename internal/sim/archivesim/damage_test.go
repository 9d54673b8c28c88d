package archivesim

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive"
)

const damageTrialCount = 6

// damageObject deletes the object at key, or changes one bit of it.
func (s *simulation) damageObject(objects objectMap, key string, isDeletion bool) string {
	if isDeletion {
		delete(objects, key)
		return "delete " + key
	}
	content := bytes.Clone(objects[key])
	offset := s.random.IntN(len(content))
	content[offset] ^= 1
	objects[key] = content
	return fmt.Sprintf("change byte %d of %s", offset, key)
}

func isIndexKey(key string) bool {
	return strings.Contains(key, "/evidence/") && strings.HasSuffix(key, ".json")
}

// listTileKeys returns the tiles and bundles of the bucket's checkpoint.
func (s *simulation) listTileKeys(objects objectMap) (keys []string) {
	if view, err := archive.OpenNewestView(s.t.Context(), newMemoryStore(objects, 0), s.config, 0); err == nil {
		for _, tile := range archive.ListNewTiles(0, view.Checkpoint.Size) {
			if key := view.GetTileKey(tile); objects[key] != nil {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// alterIndex replaces an index with an earlier version, or changes one of its slots.
func (s *simulation) alterIndex(objects objectMap) string {
	key := drawElement(s, slices.DeleteFunc(objects.listKeys(""), func(key string) bool { return !isIndexKey(key) }))
	stores := s.listStores()
	if earlier := drawElement(s, stores[len(stores)-1].earlierStates); s.random.IntN(3) == 0 && earlier[key] != nil {
		// The parts of the earlier version return with it.
		for _, partKey := range earlier.listKeys(strings.TrimSuffix(key, ".json")) {
			objects[partKey] = earlier[partKey]
		}
		return "restore an earlier " + key
	}
	var index archive.Index
	require.NoError(s.t, json.Unmarshal(objects[key], &index))
	recordIndex := drawElement(s, slices.Sorted(maps.Keys(index.Slots)))
	slot, change := index.Slots[recordIndex], drawElement(s, []string{"delete", "truncate", string(archive.Lost), string(archive.Erased), string(archive.Dropped)})
	switch change {
	case "delete":
		delete(index.Slots, recordIndex)
	case "truncate":
		// Every slot loses its late votes, and states so.
		for _, slot := range index.Slots {
			if len(slot.Extents) > 1 {
				slot.Extents, slot.Ballots.First, slot.Ballots.AfterClose = slot.Extents[:1], slot.Ballots.First&^slot.Ballots.AfterClose, 0
			}
		}
	default:
		*slot = archive.Slot{RecordHash: slot.RecordHash, Absence: archive.Absence(change)}
	}
	var err error
	objects[key], err = json.Marshal(index)
	require.NoError(s.t, err)
	return fmt.Sprintf("change slot %d of %s: %s", recordIndex, key, change)
}

// checkVerification damages copies of a whole bucket. `archive verify` must fail if the model finds a loss, and pass if the content is unchanged.
func (s *simulation) checkVerification(whole objectMap) {
	if s.hasLosses {
		return
	}
	original := s.readContent(whole)
	for range damageTrialCount {
		var (
			objects, isDeletion = maps.Clone(whole), s.random.IntN(2) == 0
			damage              string
			loss                error
			mustPass            bool
		)
		switch evidenceKeys := slices.Concat(whole.listKeys("/evidence/"), whole.listKeys("/policies/")); s.random.IntN(5) {
		case 0:
			key := drawElement(s, s.listTileKeys(whole))
			damage, loss = s.damageObject(objects, key, isDeletion), errors.New("a tile is damaged")
			if isDeletion {
				// An earlier generation can supply a deleted tile, but only with equal content.
				_, tilePath, _ := strings.Cut(key, "/tile/")
				maps.DeleteFunc(objects, func(otherKey string, content []byte) bool {
					return strings.HasSuffix(otherKey, "/tile/"+tilePath) && bytes.Equal(content, whole[key])
				})
			}
		case 1, 2:
			key := drawElement(s, evidenceKeys)
			damage = s.damageObject(objects, key, isDeletion || isIndexKey(key))
			mustPass = !isIndexKey(key) && reflect.DeepEqual(s.readContent(objects), original)
		default:
			damage = s.alterIndex(objects)
		}
		if loss == nil {
			_, loss = s.findLoss(s.readContent(objects))
		}
		summary, err := s.verifyObjects(objects)
		switch hasPassed := err == nil && summary.LostCount == 0; {
		case loss != nil && hasPassed:
			s.failCheck("verify passes", fmt.Errorf("after %q: %w", damage, loss))
		case mustPass && !hasPassed:
			s.failCheck("verify fails", fmt.Errorf("after the harmless %q: %d lost claims, error %w", damage, summary.LostCount, err))
		case loss != nil:
			s.countEvent("damage that verify reports")
		}
	}
}
