package ledger

import (
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// hasReservedCapacity reports whether clientKey may exceed the admission limit. Slow claims of one key can
// hold all capacity for longer than a claim may wait, so the other keys together may add a share of that key's attempts.
func (l *Ledger) hasReservedCapacity(clientKey string) bool {
	divisor, maxCount := l.GetRules().Ledger.ReservedCapacityDivisor, 0
	for _, count := range l.undecidedCountsByKey {
		maxCount = max(maxCount, count)
	}
	return divisor > 0 && l.undecidedCountsByKey[clientKey] < maxCount && l.GetUndecidedCount()-maxCount < maxCount/divisor && l.HasModelQuorum()
}

// admitToReservedCapacity lets clientKeys share, round-robin, the capacity beyond the admission limit.
func (e *execution) admitToReservedCapacity(clientKeys []string, reader *auditlog.ClaimReader, receipts map[batchID]*wire.BatchReceipt) error {
	for turn, skippedCount := e.state.AdmissionCount, 0; skippedCount < len(clientKeys); turn++ {
		clientKey := clientKeys[turn%uint64(len(clientKeys))]
		skippedCount++
		if next := e.getAdmissibleClaim(e.admissionQueue.live[clientKey]); next != nil && e.hasReservedCapacity(string(next.ClientKey)) {
			if err := e.admitWaitingClaim(next, reader, receipts); err != nil {
				return err
			}
			skippedCount = 0
		}
	}
	return nil
}

func (l *Ledger) addUndecidedCount(clientKey []byte, change int) {
	key := string(clientKey)
	if l.undecidedCountsByKey[key] += change; l.undecidedCountsByKey[key] == 0 {
		delete(l.undecidedCountsByKey, key)
	}
}

// HasModelQuorum reports whether a quorum of the replicas is reachable and reports an available model.
func (l *Ledger) HasModelQuorum() bool {
	availableCount := 0
	for index, replica := range l.state.Replicas {
		if hasReplica(l.conditions.reachableMask, index) && !replica.Report.GetModelUnavailable() {
			availableCount++
		}
	}
	return availableCount >= l.membership.GetQuorum()
}
