package archiver

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/verify"
)

// partBytes ends a part. Its last extent may exceed it.
const partBytes = 32 << 20

// typicalExtentBytes is the size of a claim with 13 rationales of 20 KB.
const typicalExtentBytes = 110 << 10

// packEdit changes one pack. Parts are written before the index that refers to them, and the index only if
// nobody else has changed it. Until then their keys are only in memory, so an abandoned part reveals nothing.
type packEdit struct {
	*writer
	pack *archive.Pack
	// firstIndex is that of any record of the pack.
	firstIndex uint64
	// logSize includes every record that the edit knows of.
	logSize             uint64
	prefersOtherBuckets bool
	// unreadable holds the record indexes whose slots refer to a missing object.
	unreadable   map[uint64]bool
	missingParts map[string]bool

	initialParts, writtenParts []string
	partName                   string
	part                       []byte
	checkedPolicies            map[string]bool
	isChanged, deletesKeys     bool
	// lostCount is the number of slots that the edit has set to archive.Lost.
	lostCount int
}

func (w *writer) startEdit(ctx context.Context, recordIndex uint64) (*packEdit, error) {
	logSize, err := w.Source.GetLogSize(ctx, w.committee)
	if err != nil {
		return nil, err
	}
	pack, err := w.evidence.OpenPack(ctx, recordIndex)
	if err != nil {
		return nil, err
	}
	if pack.Generation > w.generation {
		return nil, errors.New(pack.GetIndexKey() + " was written in a later log generation than the cluster's")
	}
	return &packEdit{
		writer: w, pack: pack, firstIndex: recordIndex, logSize: logSize, initialParts: pack.ListParts(), partName: rand.Text(),
		unreadable: map[uint64]bool{}, checkedPolicies: map[string]bool{},
	}, nil
}

func (e *packEdit) findSlot(event *verify.Event) *archive.Slot {
	return e.pack.FindSlot(event.Certificate.Index, event.Certificate.Record)
}

// resetSlot replaces the slot of event with one that has only absence.
func (e *packEdit) resetSlot(event *verify.Event, absence archive.Absence) *archive.Slot {
	slot := archive.NewSlot(event.Certificate.Record)
	slot.Absence = absence
	e.pack.Slots[event.Certificate.Index], e.isChanged = slot, true
	delete(e.unreadable, event.Certificate.Index)
	return slot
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

// addExtent appends bundle to slot, and stores its policy.
func (e *packEdit) addExtent(ctx context.Context, slot *archive.Slot, bundle *verify.AuditBundle) error {
	if err := e.createPolicy(ctx, bundle); err != nil {
		return err
	}
	extent := archive.Extent{Part: e.partName, Offset: int64(len(e.part))}
	part, key, dictionary, err := e.compressor.AppendExtent(e.part, bundle)
	if err == nil && dictionary != nil {
		extent.Dictionary, err = e.createDictionary(ctx, dictionary)
	}
	if err != nil {
		return err
	}
	extent.Length, extent.Key = int64(len(part))-extent.Offset, key
	if slot.Extents, e.part, e.isChanged = append(slot.Extents, extent), part, true; len(e.part) < partBytes {
		return nil
	}
	return e.flushPart(ctx)
}

// createDictionary returns the name of the pack's copy of dictionary.
func (e *packEdit) createDictionary(ctx context.Context, dictionary *archive.Dictionary) (string, error) {
	for _, name := range slices.Concat(e.writtenParts, e.initialParts) {
		if strings.HasPrefix(name, dictionary.NamePrefix) && !e.missingParts[name] {
			return name, nil
		}
	}
	name := dictionary.NamePrefix + rand.Text()
	return name, e.writePart(ctx, name, dictionary.Stored)
}

func (e *packEdit) createPolicy(ctx context.Context, bundle *verify.AuditBundle) error {
	digest := bundle.Result.Decision.PolicyDigest
	key := archive.GetPolicyKey(e.committee, digest)
	if len(bundle.Policy) == 0 || e.checkedPolicies[key] {
		return nil
	}
	if e.checkedPolicies[key] = true; !slices.Contains(e.pack.Policies, digest) {
		e.pack.Policies = append(e.pack.Policies, digest)
	}
	return createJSON(ctx, e.objects, key, bundle.Policy)
}

func (e *packEdit) flushPart(ctx context.Context) error {
	if len(e.part) == 0 {
		return nil
	}
	err := e.writePart(ctx, e.partName, e.part)
	e.partName, e.part = rand.Text(), e.part[:0]
	return err
}

func (e *packEdit) writePart(ctx context.Context, name string, content []byte) error {
	e.writtenParts = append(e.writtenParts, name)
	// The name is random, so a conflict is the library's retry of a write that has succeeded.
	return ignoreError(e.objects.Put(ctx, e.pack.GetPartKey(name), content, bucket.Absent), bucket.ErrConflict)
}

// commitIndex stores the changes, and deletes the parts to which the stored index does not refer.
func (e *packEdit) commitIndex(ctx context.Context) error {
	if e.isChanged {
		if err := e.flushPart(ctx); err != nil {
			return err
		}
		e.pack.Generation = e.generation
		err := putJSON(ctx, e.objects, e.pack.GetIndexKey(), e.pack.Index, e.pack.Version)
		if errors.Is(err, bucket.ErrConflict) {
			// The conflict may be with the library's own earlier attempt.
			if stored, readErr := e.evidence.OpenPack(ctx, e.firstIndex); readErr == nil {
				_ = e.deleteUnusedParts(ctx, e.writtenParts, stored) // A remaining part is only a waste of space.
			}
		}
		if err != nil {
			return err
		}
	}
	if e.lostCount > 0 {
		e.getErrorCounter(lostEvidenceTask).Add(float64(e.lostCount))
		e.Logger.Error("no node or other bucket has these claims; unless all disks were lost, restore an earlier version of the index",
			"archive", e.bucketName, "key", e.pack.GetIndexKey(), "record_count", e.lostCount)
	}
	if err := e.deleteEarlierIndexes(ctx); err != nil {
		return err
	}
	return e.deleteUnusedParts(ctx, e.initialParts, e.pack)
}

func (e *packEdit) deleteUnusedParts(ctx context.Context, names []string, stored *archive.Pack) error {
	used := stored.ListParts()
	return runConcurrently(ctx, slices.DeleteFunc(names, func(name string) bool { return slices.Contains(used, name) }), func(ctx context.Context, name string) error {
		return e.objects.Delete(ctx, stored.GetPartKey(name))
	})
}
