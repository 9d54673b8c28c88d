package clusterview

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/shardlayout"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Holders is one set of voters, with the layouts of all segments that they hold. It is immutable.
type Holders struct {
	Voters             replicaset.Set
	Quorum, FaultLimit int
	// Coder is that of new segments. Shard i belongs to the voter with the i-th lowest index.
	Coder *codec.Coder
	// StartTime is when the view got these voters.
	StartTime time.Time
	// Replaced is closed once the view has other voters.
	Replaced chan struct{}
	layouts  []Layout
}

// Layout is a layout with its coder.
type Layout struct {
	shardlayout.Layout
	*codec.Coder
}

func newHolders(membership *cluster.Membership, startTime time.Time) *Holders {
	h := &Holders{
		Voters: membership.GetVoters(), Quorum: membership.GetQuorum(), FaultLimit: membership.GetFaultLimit(),
		StartTime: startTime, Replaced: make(chan struct{}),
	}
	for _, layout := range shardlayout.ListLayouts(membership) {
		h.Coder = codec.NewCoder(layout.ShardCount, false)
		h.Coder.LayoutEpoch = layout.Epoch
		h.layouts = append(h.layouts, Layout{layout, h.Coder})
	}
	return h
}

// FindLayout returns the layout that shard names, or nil.
func (h *Holders) FindLayout(shard *wire.Shard) *Layout {
	index := slices.IndexFunc(h.layouts, func(layout Layout) bool { return layout.Epoch == shard.GetLayoutEpoch() })
	if index < 0 {
		return nil
	}
	return &h.layouts[index]
}

// CheckShard verifies that shard is the one that holder must keep.
func (h *Holders) CheckShard(shard *wire.Shard, holder int) error {
	layout := h.FindLayout(shard)
	switch {
	case layout == nil:
		return fmt.Errorf("layout_epoch %d is not a known change of the voters", shard.GetLayoutEpoch())
	case !h.Voters.Contains(holder):
		return fmt.Errorf("replica %d is no voter", holder)
	}
	return layout.CheckShard(shard, layout.GetShardIndex(holder))
}

// LocateShard verifies that holder may have shard, and returns its index in the code.
func (h *Holders) LocateShard(shard *wire.Shard, holder int) (index int, err error) {
	layout := h.FindLayout(shard)
	if layout == nil || !h.Voters.Contains(holder) {
		return 0, h.CheckShard(shard, holder)
	}
	if index = layout.GetShardIndex(holder); layout.HasMovedShards {
		index = layout.FindShardIndex(shard, index)
	}
	return index, layout.CheckShard(shard, index)
}

// IsMisplaced reports whether holder must replace shard, because it has moved to another one. All shards of a rewritten segment are equivalent.
func (h *Holders) IsMisplaced(shard *wire.Shard, holder int) bool {
	layout := h.FindLayout(shard)
	return layout != nil && layout.HasMovedShards && h.Voters.Contains(holder) && !codec.IsRewritten(shard) &&
		layout.FindShardIndex(shard, layout.GetShardIndex(holder)) != layout.GetShardIndex(holder)
}

// HasMoved reports whether a shard that holder has stored under previous can be misplaced.
func (h *Holders) HasMoved(previous *Holders, holder int) bool {
	if !(h.Voters & previous.Voters).Contains(holder) {
		return false
	}
	for index, layout := range previous.layouts[:min(len(previous.layouts), len(h.layouts))] {
		if layout.GetShardIndex(holder) != h.layouts[index].GetShardIndex(holder) {
			return true
		}
	}
	return false
}

// Rebuilder rebuilds the shards of one holder. It caches matrix inversions, and so must be short-lived.
type Rebuilder struct {
	view   *View
	coders map[int]*codec.Coder
}

// NewRebuilder returns the rebuilder of the view's own shards.
func (v *View) NewRebuilder() *Rebuilder { return &Rebuilder{v, map[int]*codec.Coder{}} }

// RebuildShard is codec.Coder.RebuildShard for a set of any layout.
func (r *Rebuilder) RebuildShard(set []*wire.Shard) (*wire.Shard, error) {
	holders := r.view.GetHolders()
	layout, err := holders.findSetLayout(set)
	if err != nil {
		return nil, err
	}
	if !holders.Voters.Contains(r.view.Self) {
		return nil, fmt.Errorf("replica %d is no voter", r.view.Self)
	}
	if r.coders[len(set)] == nil {
		r.coders[len(set)] = codec.NewCoder(len(set), true)
	}
	return r.coders[len(set)].RebuildShard(set, layout.GetShardIndex(r.view.Self))
}

// DecodeText is codec.Coder.DecodeText for a set of any layout.
func (v *View) DecodeText(set []*wire.Shard, digest [32]byte, loadDictionary codec.DictionaryLoader) ([]byte, error) {
	layout, err := v.GetHolders().findSetLayout(set)
	if err != nil {
		return nil, err
	}
	return layout.DecodeText(set, digest, loadDictionary)
}

// DecodeSegment is [codec.Coder.DecodeSegment] in the layout of set.
func (v *View) DecodeSegment(set []*wire.Shard) ([]byte, error) {
	layout, err := v.GetHolders().findSetLayout(set)
	if err != nil {
		return nil, err
	}
	return layout.DecodeSegment(set)
}

// findSetLayout fails only if an accepted loss has voided the layout since the shards of set were checked.
func (h *Holders) findSetLayout(set []*wire.Shard) (*Layout, error) {
	for _, shard := range set {
		if layout := h.FindLayout(shard); shard != nil && layout != nil && layout.ShardCount == len(set) {
			return layout, nil
		}
	}
	return nil, errors.New("the shard set has no known layout")
}
