package admission

import (
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// hasReservedCapacity reports whether clientKey may exceed the admission limit. Slow claims of one key can
// hold all capacity for longer than a claim may wait, so the other keys together may add a share of that key's attempts.
func (a *Admitter) hasReservedCapacity(clientKey string) bool {
	divisor := a.state.GetRules().Ledger.ReservedCapacityDivisor
	count, maxCount := a.tallies.CountUndecidedByKey(clientKey)
	return divisor > 0 && count < maxCount && a.tallies.GetUndecidedCount()-maxCount < maxCount/divisor && a.state.HasModelQuorum()
}

// admitToReservedCapacity lets clientKeys share, round-robin, the capacity beyond the admission limit.
func (a *Admitter) admitToReservedCapacity(clientKeys []string, reader *auditlog.ClaimReader, receipts map[batchID]*wire.BatchReceipt) error {
	for position, skippedCount := a.state.AdmissionCount, 0; skippedCount < len(clientKeys); position++ {
		clientKey := clientKeys[position%uint64(len(clientKeys))]
		skippedCount++
		if next := a.getAdmissibleClaim(a.queue.live[clientKey]); next != nil && a.hasReservedCapacity(string(next.ClientKey)) {
			if err := a.admitWaitingClaim(next, reader, receipts); err != nil {
				return err
			}
			skippedCount = 0
		}
	}
	return nil
}
