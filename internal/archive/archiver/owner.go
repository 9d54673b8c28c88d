package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/verify"
)

const ownerInterval = time.Second

// owner names the one instance of a committee whose archivers write a bucket. A copy of a cluster has the same keys, and
// possibly the same log, but no node of it has the store of the original.
type owner struct {
	Generation uint32 `json:"generation"`
	// StoreIDs is keyed by the index of a voter.
	StoreIDs map[int]uint64 `json:"store_ids"`
	// StartTimes holds the start of each voter's process. Earlier releases omit it.
	StartTimes map[int]uint64 `json:"start_times,omitempty"`
	// Challenge is set by an instance that wants the bucket. An archiver of the owner removes it, which proves that the owner is running.
	Challenge string `json:"challenge,omitzero"`
}

var (
	errNotOwner = errors.New("the bucket belongs to another instance of this cluster, so nothing is written to it; " +
		"if this cluster has been restored or moved and replaces that one, run `quorate archiver take-over DIR/gateway`; " +
		"if it is a rehearsal, give it a bucket of its own with `quorate admin set-archive --abandon-current`")
	errTooFewNodes = errors.New("too few nodes respond to tell whether this cluster owns the bucket")
)

func (w *writer) getOwnerKey() string { return fmt.Sprintf("committee-%d/owner.json", w.committee) }

func (w *writer) readOwner(ctx context.Context) (owner, bucket.Version, error) {
	return archive.ReadJSON[owner](ctx, w.objects, w.getOwnerKey())
}

// describeInstance returns the writer's cluster as an owner. It takes a voter that does not respond from previous.
func (w *writer) describeInstance(previous owner) (owner, error) {
	nodes := w.Source.ListNodeHealth()[w.committee]
	instance := owner{Generation: w.generation, StoreIDs: map[int]uint64{}, StartTimes: map[int]uint64{}}
	for _, node := range nodes {
		if node.StoreID == 0 {
			node.StoreID, node.StartTimeNs = previous.StoreIDs[node.Index], previous.StartTimes[node.Index]
		}
		if node.StoreID != 0 {
			instance.StoreIDs[node.Index] = node.StoreID
		}
		if node.StartTimeNs != 0 {
			instance.StartTimes[node.Index] = node.StartTimeNs
		}
	}
	if len(instance.StoreIDs) < len(nodes)-cluster.ComputeFaultLimit(len(nodes)) {
		return instance, errTooFewNodes
	}
	return instance, nil
}

// checkOwner returns nil if more than f voters, and so an honest one, have the store that stored names.
func (w *writer) checkOwner(stored owner) error {
	nodes, matchCount, silentCount := w.Source.ListNodeHealth()[w.committee], 0, 0
	for _, node := range nodes {
		switch node.StoreID {
		case 0:
			silentCount++
		case stored.StoreIDs[node.Index]:
			matchCount++
		}
	}
	switch faultLimit := cluster.ComputeFaultLimit(len(nodes)); {
	case stored.Generation != w.generation, matchCount+silentCount <= faultLimit:
		return errNotOwner
	case matchCount <= faultLimit:
		return errTooFewNodes
	}
	return nil
}

// checkRehearsal gives a rehearsal only a bucket that it has written before, or an empty one that its own set_archive names.
// archive.OpenLog keeps the original from such a bucket.
func (w *writer) checkRehearsal(ctx context.Context) error {
	if !w.Config.IsRehearsal {
		return nil
	}
	generations, err := archive.ListGenerations(ctx, w.objects, w.committee)
	if err = ignoreError(err, bucket.ErrUnavailable); err != nil {
		return err
	}
	var isOwn bool
	if len(generations) == 0 {
		isOwn, err = w.isNamedByRehearsal(ctx)
	} else {
		var manifest archive.Manifest
		manifest, _, err = archive.ReadJSON[archive.Manifest](ctx, w.objects, archive.GetManifestKey(w.committee, generations[0]))
		isOwn = manifest.IsRehearsal
	}
	if err == nil && !isOwn {
		return errors.New("the bucket belongs to the original of this rehearsal; give the rehearsal an empty one with `quorate admin set-archive --abandon-current`")
	}
	return err
}

// isNamedByRehearsal reports whether a record after the rehearsal's accepted loss names the bucket.
func (w *writer) isNamedByRehearsal(ctx context.Context) (bool, error) {
	if acceptance, _ := checkpoint.ParseLossAcceptance(w.Source.GetLossAcceptance(w.committee)); acceptance == nil || !acceptance.IsRehearsal {
		return false, nil
	}
	size, err := w.Source.GetLogSize(ctx, w.committee)
	for index := w.inheritedSize; err == nil && index < size; {
		var events []verify.Event
		events, _, err = w.readRecords(ctx, index, archive.BundleSize)
		for _, event := range events {
			if admin := event.Record.Admin; admin != nil && admin.Applied && slices.Contains(admin.Command.Archives, w.bucketName) {
				return true, err
			}
		}
		index += uint64(len(events))
	}
	return false, err
}

// hasOwnerProcesses reports whether more than f voters still run the process that stored names. The cluster is otherwise
// the owner after a restart, or a clone of its machines.
func (w *writer) hasOwnerProcesses(stored owner) bool {
	nodes, matchCount := w.Source.ListNodeHealth()[w.committee], 0
	for _, node := range nodes {
		if node.StartTimeNs != 0 && node.StartTimeNs == stored.StartTimes[node.Index] {
			matchCount++
		}
	}
	faultLimit := cluster.ComputeFaultLimit(len(nodes))
	return matchCount > faultLimit || len(stored.StartTimes) <= faultLimit
}

// resumeOwnership takes the bucket from stored, which has the cluster's stores and other processes, unless an archiver
// of those answers a challenge. After an answer, only TakeOver or a restart of the archiver repeats that.
func (w *writer) resumeOwnership(ctx context.Context, stored owner, version bucket.Version) error {
	// The cluster's other archiver may have set the challenge.
	t := &takeover{writer: w, challenge: stored.Challenge}
	if t.challenge == "" {
		if err := t.writeChallenge(ctx, stored, version); err != nil {
			return err
		}
	}
	w.Logger.Info("most nodes have restarted without an archiver, so waiting for any other instance to answer", "archive", w.bucketName, "timeout", ChallengeTimeout)
	if _, err := replaceOwners(ctx, []*takeover{t}, ChallengeTimeout); !errors.Is(err, ErrOwnerRunning) {
		return err
	}
	_ = w.repeatStep(ctx, "open", retryDelay, func(ctx context.Context) error {
		stored, _, err := w.readOwner(ctx)
		if err == nil && (stored.Generation != w.generation || t.isOwner(stored)) {
			return errLogChanged
		}
		return cmp.Or(err, errNotOwner)
	})
	return errors.New("the owner of the bucket has changed, so it is opened again")
}

// acquireOwnership must precede every write to the bucket. It takes a bucket without an owner only if that is empty
// or has a prefix of the cluster's log.
func (w *writer) acquireOwnership(ctx context.Context) error {
	if err := w.checkRehearsal(ctx); err != nil {
		return err
	}
	stored, version, err := w.readOwner(ctx)
	switch {
	case err == nil:
		// A writer that has had the bucket has watched its nodes restart.
		if err := w.checkOwner(stored); err != nil || w.fence != nil || w.hasOwnerProcesses(stored) {
			return err
		}
		return w.resumeOwnership(ctx, stored, version)
	case errors.Is(err, bucket.ErrUnavailable) && w.fence != nil:
		return fmt.Errorf("%w; mount it again, or, if it is lost, create it empty so that the archiver fills it", err)
	case errors.Is(err, bucket.ErrUnavailable):
		if err := w.objects.CreateRoot(ctx); err != nil {
			return err
		}
		return w.writeOwner(ctx, owner{}, bucket.Absent)
	case !isMissingOrCorrupt(err):
		return err
	}
	view, err := w.findArchivedLog(ctx)
	if view != nil && view.Generation != w.generation {
		return errNotOwner
	} else if view != nil {
		err = w.checkConsistency(ctx, view)
	}
	if err != nil {
		return err
	}
	return w.writeOwner(ctx, owner{}, version)
}

func (w *writer) writeOwner(ctx context.Context, previous owner, version bucket.Version) error {
	instance, err := w.describeInstance(previous)
	if err != nil {
		return err
	}
	return putJSON(ctx, w.objects, w.getOwnerKey(), instance, version)
}

// confirmOwnership follows the replacement of single stores and voters, answers a challenge, and rewrites a missing or corrupt object.
func (w *writer) confirmOwnership(ctx context.Context) error {
	stored, version, err := w.readOwner(ctx)
	if err == nil {
		err = w.checkOwner(stored)
	}
	switch {
	case errors.Is(err, errNotOwner), errors.Is(err, bucket.ErrUnavailable):
		return errLogChanged
	case err != nil && !isMissingOrCorrupt(err):
		return err
	}
	instance, _ := w.describeInstance(stored)
	if err == nil && stored.Challenge == "" && maps.Equal(instance.StoreIDs, stored.StoreIDs) && maps.Equal(instance.StartTimes, stored.StartTimes) {
		return nil
	}
	return w.writeOwner(ctx, stored, version)
}

func isMissingOrCorrupt(err error) bool {
	return errors.Is(err, bucket.ErrNotFound) || errors.Is(err, archive.ErrCorrupt)
}

// findArchivedLog returns the newest generation that has a checkpoint, or nil.
func (w *writer) findArchivedLog(ctx context.Context) (*archive.View, error) {
	generations, err := archive.ListGenerations(ctx, w.objects, w.committee)
	if err != nil {
		return nil, err
	}
	for _, generation := range slices.Backward(generations) {
		log, err := archive.OpenLog(ctx, w.objects, w.Config, w.committee, generation)
		if err != nil {
			return nil, err
		}
		if view, err := log.ReadView(ctx); !errors.Is(err, bucket.ErrNotFound) {
			return view, err
		}
	}
	return nil, nil
}
