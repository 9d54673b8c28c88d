package node

import (
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func (n *node) recordAdmissions(receipts []ledger.ClientReceipt) {
	for _, batch := range receipts {
		admittedCount := 0
		for _, receipt := range batch.Receipts {
			if receipt.Status == wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED {
				admittedCount++
			}
		}
		n.shares.RecordAdmissions(n.getTime(), string(batch.ClientKey), admittedCount)
	}
}

// getReservedHeadroom returns the headroom that one session of clientKey has however much other keys submit.
func (n *node) getReservedHeadroom(clientKey string) uint32 {
	reservedCount, _ := n.shares.GetShare(n.getTime(), clientKey)
	return uint32(reservedCount / max(1, n.sessions.countKeySessions(clientKey)))
}

// acceptsSubmissions reports whether the node takes a batch of clientKey, which may ignore its headroom.
func (n *node) acceptsSubmissions(clientKey string) bool {
	reservedCount, isDominant := n.shares.GetShare(n.getTime(), clientKey)
	if isDominant {
		provenHeadroom, _ := n.getProvenHeadroom(clientKey)
		return min(provenHeadroom, n.getHeadroom()) > 0
	}
	return reservedCount > 0 || n.getLoad() < refusalLoad
}
