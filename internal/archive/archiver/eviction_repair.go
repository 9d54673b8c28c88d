package archiver

import (
	"context"
	"errors"
	"slices"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
)

// evictionRepair scrubs the packs at which the nodes' eviction has stopped. The other scrubs reach them only after a pass over the whole log.
type evictionRepair struct {
	*writer
	// nextIndex cycles through the packs after the blocked one, which the same cause may affect.
	nextIndex uint64
	// stepCount rotates the voters, so that a false report takes only its share of the steps.
	stepCount int
}

// repairBlockedPacks reads back the pack that one node has reported, and checks the indexes of some later ones.
func (r *evictionRepair) repairBlockedPacks(ctx context.Context) error {
	nodes := slices.DeleteFunc(r.Source.ListNodeHealth()[r.committee], func(node client.NodeHealth) bool { return node.EvictionBlockedIndex == nil })
	if len(nodes) == 0 {
		return nil
	}
	limit, err := archive.ReadCursor(ctx, r.objects, r.committee, r.generation, archive.CompleteCursor)
	r.stepCount++
	blockedIndex := *nodes[r.stepCount%len(nodes)].EvictionBlockedIndex
	if err != nil || blockedIndex >= limit {
		return err
	}
	first := archive.GetBundleStart(blockedIndex)
	_, err = r.readPackBack(ctx, first, min(limit, first+archive.BundleSize))
	if r.nextIndex <= first || r.nextIndex >= limit {
		r.nextIndex = first + archive.BundleSize
	}
	var laterErr error
	r.nextIndex, laterErr = r.scrubRange(ctx, r.nextIndex, limit, backgroundPackCount, r.repairPack)
	return errors.Join(ignoreError(err, bucket.ErrConflict), laterErr)
}
