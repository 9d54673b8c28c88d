package archiver

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// partBytes ends a part. Its last extent may exceed it.
const partBytes = 32 << 20

// typicalExtentBytes is the size of a claim with 13 rationales of 20 KB.
const typicalExtentBytes = 110 << 10

// editDepth selects the sources that an edit reads, and when. Each depth includes the ones before it.
type editDepth int

const (
	// depthRecent reads only the nodes, so that no bucket waits for another. It therefore records no loss.
	depthRecent editDepth = iota
	// depthComplete reads the other buckets for whatever a slot lacks.
	depthComplete
	// depthScrub asks the nodes again for what they have lacked before.
	depthScrub
	// depthReadBack verifies the content of each slot, instead of trusting the index.
	depthReadBack
)

// packEdit changes one pack. Parts are written before the index that refers to them, and the index only if
// nobody else has changed it. Until then their keys are only in memory, so an abandoned part reveals nothing.
type packEdit struct {
	*writer
	pack   *archive.Pack
	others *otherPacks
	depth  editDepth
	// firstIndex is that of any record of the pack.
	firstIndex uint64
	// logSize includes every record that the edit knows of.
	logSize uint64
	// lateBallots holds, by decision index, the ballots of the late_ballots records that the edit knows of.
	lateBallots map[uint64][]record.LateBallot
	// isFollowUp means that later records have caused the edit.
	isFollowUp bool
	// missingKeys holds the keys of the parts and policies that are known not to exist.
	missingKeys map[string]bool

	// sharedExtents holds those that the changed index refers to.
	sharedExtents []*borrowedExtent
	// pendingParts holds, by name, the elements of writtenParts that flushParts has yet to upload.
	pendingParts map[string][]byte

	initialParts, writtenParts             []string
	partName                               string
	part                                   []byte
	checkedPolicies                        map[string]bool
	isChanged, deletesKeys, hasDamagedSlot bool
	// lostCount is the number of slots in which the edit has recorded a loss, and unrepairedCount that of slots that remain unreadable.
	lostCount, unrepairedCount int
	// postponement is the reason why a slot has not been updated.
	postponement error
}

// openPack uses a new reader, because a cached policy or dictionary would hide the damage of its object.
func (w *writer) openPack(ctx context.Context, recordIndex uint64) (*archive.Pack, error) {
	return archive.NewEvidenceReader(w.objects, w.committee).OpenPack(ctx, recordIndex)
}

// startEdit returns the edit of an empty pack together with archive.ErrCorrupt.
func (w *writer) startEdit(ctx context.Context, recordIndex uint64, depth editDepth, others *otherPacks) (*packEdit, error) {
	logSize, err := w.Source.GetLogSize(ctx, w.committee)
	if err != nil {
		return nil, err
	}
	pack, err := w.openPack(ctx, recordIndex)
	if pack == nil {
		return nil, err
	}
	if pack.Generation > w.generation {
		return nil, errors.New(pack.GetIndexKey() + " was written in a later log generation than the cluster's")
	}
	return &packEdit{
		writer: w, pack: pack, others: others, depth: depth, firstIndex: recordIndex, logSize: logSize,
		initialParts: pack.ListParts(), partName: rand.Text(), checkedPolicies: map[string]bool{}, pendingParts: map[string][]byte{},
	}, err
}

// refersToMissingObject reports whether the slot of event needs an object of missingKeys.
func (e *packEdit) refersToMissingObject(event *verify.Event) bool {
	slot, decided := e.findSlot(event), event.Record.Decision
	return len(e.missingKeys) > 0 && slot.HasExtents() && (decided != nil && e.missingKeys[archive.GetPolicyKey(e.committee, decided.PolicyDigest)] ||
		slices.ContainsFunc(slot.Extents, func(extent archive.Extent) bool {
			return e.missingKeys[e.pack.GetPartKey(extent.Part)] || e.missingKeys[e.pack.GetPartKey(extent.Dictionary)]
		}))
}

func (e *packEdit) findSlot(event *verify.Event) *archive.Slot {
	return e.pack.FindSlot(event.Certificate.Index, event.Certificate.Record)
}

// resetSlot replaces the slot of event with one that has only absence.
func (e *packEdit) resetSlot(event *verify.Event, absence archive.Absence) {
	slot := archive.NewSlot(event.Certificate.Record)
	slot.Absence = absence
	e.pack.Slots[event.Certificate.Index], e.isChanged = slot, true
}

// deleteSlot deletes the keys of event. status is client.AuditErased or client.AuditDropped.
func (e *packEdit) deleteSlot(event *verify.Event, status client.AuditStatus) {
	e.deletesKeys = true
	switch {
	case !archive.HasEvidence(event.Record), e.findSlot(event).IsDeleted():
	case status == client.AuditErased:
		e.resetSlot(event, archive.Erased)
	default:
		e.resetSlot(event, archive.Dropped)
	}
}

// reservePart avoids repeated copies of a part that is about to get extentCount whole bundles.
func (e *packEdit) reservePart(extentCount int) {
	if cap(e.part) == 0 {
		e.part = make([]byte, 0, extentCount*typicalExtentBytes)
	}
}

// addExtent appends bundle to the slot of event, and stores its policy.
func (e *packEdit) addExtent(ctx context.Context, event *verify.Event, slot *archive.Slot, bundle *verify.AuditBundle) error {
	if err := e.createPolicy(ctx, event, bundle.Policy); err != nil {
		return err
	}
	part, key, dictionary, err := e.extents.builder.compressor.AppendExtent(e.part, bundle)
	if err != nil {
		return err
	}
	extent := archive.Extent{Part: e.partName, Offset: int64(len(e.part)), Length: int64(len(part) - len(e.part)), Key: key, Dictionary: e.createDictionary(dictionary)}
	if slot.Extents, e.part, e.isChanged = append(slot.Extents, extent), part, true; len(e.part) < partBytes {
		return nil
	}
	return e.flushParts(ctx)
}

// createDictionary returns the name of the pack's copy of dictionary, or "" for nil.
func (e *packEdit) createDictionary(dictionary *archive.Dictionary) string {
	if dictionary == nil {
		return ""
	}
	intactParts := e.writtenParts
	if !e.hasDamagedSlot && len(e.missingKeys) == 0 {
		intactParts = slices.Concat(intactParts, e.initialParts)
	}
	for _, name := range intactParts {
		if strings.HasPrefix(name, dictionary.NamePrefix) {
			return name
		}
	}
	name := dictionary.NamePrefix + rand.Text()
	e.addPart(name, dictionary.Stored)
	return name
}

// createPolicy stores the verified policy of event, unless it is empty or the bucket has an intact copy.
func (e *packEdit) createPolicy(ctx context.Context, event *verify.Event, policy jsontext.Value) error {
	if len(policy) == 0 || event.Record.Decision == nil {
		return nil
	}
	digest := event.Record.Decision.PolicyDigest
	key := archive.GetPolicyKey(e.committee, digest)
	if e.checkedPolicies[key] {
		return nil
	}
	if e.checkedPolicies[key] = true; !slices.Contains(e.pack.Policies, digest) {
		e.pack.Policies = append(e.pack.Policies, digest)
	}
	stored, version, err := e.objects.Get(ctx, key, archive.MaxMetadataBytes)
	if ignoreError(err, bucket.ErrNotFound) != nil {
		return err
	}
	if storedDigest, err := evidence.HashPolicy(stored); err == nil && storedDigest == digest {
		return nil
	}
	return e.confirmConflict(ctx, key, putJSON(ctx, e.objects, key, policy, version))
}

func (e *packEdit) addPart(name string, content []byte) {
	e.writtenParts, e.pendingParts[name] = append(e.writtenParts, name), content
}

// flushParts uploads the pending parts concurrently.
func (e *packEdit) flushParts(ctx context.Context) error {
	if len(e.part) > 0 {
		e.addPart(e.partName, e.part)
		e.partName, e.part = rand.Text(), e.part[:0]
	}
	defer clear(e.pendingParts)
	return runConcurrently(ctx, slices.Sorted(maps.Keys(e.pendingParts)), func(ctx context.Context, name string) error {
		// The name is random, so a conflict is a repetition of a write that has succeeded.
		key := e.pack.GetPartKey(name)
		return e.uploads.runUpload(ctx, func(ctx context.Context) error {
			return e.confirmConflict(ctx, key, e.objects.Put(ctx, key, e.pendingParts[name], bucket.Absent))
		})
	})
}

// confirmConflict takes the result of the write of an object that has only one valid content. A conflict is a success if the object exists.
func (e *packEdit) confirmConflict(ctx context.Context, key string, writeErr error) error {
	if !errors.Is(writeErr, bucket.ErrConflict) {
		return writeErr
	}
	exists, err := e.objects.HasObject(ctx, key)
	if err == nil && !exists {
		return fmt.Errorf("%s: the bucket has reported a conflicting write, but has no such object", key)
	}
	return err
}

// commitIndex stores the changes, and deletes the parts to which the stored index does not refer.
func (e *packEdit) commitIndex(ctx context.Context) error {
	if e.isChanged {
		if err := e.flushParts(ctx); err != nil {
			return err
		}
		e.pack.Generation = e.generation
		err := putJSON(ctx, e.objects, e.pack.GetIndexKey(), e.pack.Index, e.pack.Version)
		if errors.Is(err, bucket.ErrConflict) {
			// The conflict may be with the library's own earlier attempt.
			if stored, readErr := e.openPack(ctx, e.firstIndex); readErr == nil {
				_ = e.deleteUnusedParts(ctx, e.writtenParts, stored.ListParts()) // A remaining part is only a waste of space.
			}
		}
		if err != nil {
			return err
		}
		e.extents.releaseExtents(e.position, e.sharedExtents)
	}
	if e.lostCount > 0 {
		e.getErrorCounter(lostEvidenceTask).Add(float64(e.lostCount))
		e.Logger.Error("no node or other bucket has these claims, or one of their votes; unless all disks were lost, restore an earlier version of the index",
			"archive", e.bucketName, "key", e.pack.GetIndexKey(), "record_count", e.lostCount)
	}
	err := errors.Join(e.deleteEarlierIndexes(ctx), e.deleteUnusedParts(ctx, e.initialParts, e.pack.ListParts()))
	return cmp.Or(err, e.postponement)
}

func (e *packEdit) deleteUnusedParts(ctx context.Context, names, used []string) error {
	return runConcurrently(ctx, slices.DeleteFunc(names, func(name string) bool { return slices.Contains(used, name) }), func(ctx context.Context, name string) error {
		return e.objects.Delete(ctx, e.pack.GetPartKey(name))
	})
}
