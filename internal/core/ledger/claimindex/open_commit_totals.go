package claimindex

import (
	"math/bits"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// GetOpenCommitTotals returns the sums over all open commits. The caller must not change them.
func (x *Index) GetOpenCommitTotals() *wire.OpenCommitTotals { return x.openCommitTotals }

func newOpenCommitTotals(replicaCount int) *wire.OpenCommitTotals {
	return &wire.OpenCommitTotals{Waiting: &wire.CommitTotal{}, Awaited: extendTotals(nil, replicaCount), Held: extendTotals(nil, replicaCount)}
}

func extendTotals(totals []*wire.CommitTotal, replicaCount int) []*wire.CommitTotal {
	for len(totals) < replicaCount {
		totals = append(totals, &wire.CommitTotal{})
	}
	return totals
}

// addToTotals counts the cents by which a commit raises the total of its history, so that an amendment does not repeat its original.
func (x *Index) addToTotals(row *wire.OpenCommitRow, sign int64) {
	addTo := func(total *wire.CommitTotal) {
		total.Count, total.Cents = total.Count+sign, total.Cents+sign*max(0, row.Cents-row.PriorCents)
	}
	addToReplicas := func(totals []*wire.CommitTotal, mask uint64) {
		for replica := range replicaset.Set(mask).All() {
			addTo(totals[replica])
		}
	}
	totals, awaitedMask := x.openCommitTotals, row.MissingMask|row.MissingEarlierMask
	replicaCount := bits.Len64(awaitedMask | row.DissenterMask)
	totals.Awaited, totals.Held = extendTotals(totals.Awaited, replicaCount), extendTotals(totals.Held, replicaCount)
	totals.Abstained = extendTotals(totals.Abstained, bits.Len64(row.AbstainerMask))
	if row.IsWaiting {
		addTo(totals.Waiting)
		addToReplicas(totals.Awaited, awaitedMask)
	}
	addToReplicas(totals.Held, row.DissenterMask)
	addToReplicas(totals.Abstained, row.AbstainerMask)
}
