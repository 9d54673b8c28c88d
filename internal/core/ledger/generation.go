package ledger

import (
	"fmt"

	"github.com/lorvane/quorate/internal/core/ledger/replicated"
)

// EnterGeneration skips a commit index, so that the snapshot that starts the log generation has an index
// that no earlier snapshot has. It also skips the admin sequence numbers of earlier generations, because
// a Byzantine replica could otherwise replay some commands of the void log.
//
// It ends every waiver, because the lost records may have removed it, and a payment cannot wait for the admin to notice.
//
// It then repeats the key changes of the void log: lostEpochRecords are its certified epoch records, from the
// ledger's next epoch, and revokedClientKeys the public keys that it has revoked.
func (l *Ledger) EnterGeneration(generation uint32, lostEpochRecords, revokedClientKeys [][]byte) error {
	l.state.CommitIndex++
	l.state.AdminSequence = uint64(generation) * replicated.AdminSequencesPerGeneration
	l.state.WaivedMask, l.state.DissentWaivedMask = 0, 0
	for _, key := range revokedClientKeys {
		// The void log may also have added the key. Each call fails, without effect, if it is not needed.
		_ = l.newExecution().admin.AddClientKey(fmt.Sprintf("lost-%.8x", key), key)
		_ = l.newExecution().admin.RevokeClientKey("", key)
	}
	for _, encoded := range lostEpochRecords {
		if err := l.newExecution().admin.RepeatEpoch(encoded); err != nil {
			return fmt.Errorf("repeat the record of epoch %d in log generation %d: %w", l.state.Membership.Epoch+1, generation, err)
		}
	}
	// A snapshot follows, and restoreSnapshot derives the same values.
	l.state.Conditions, l.state.Watermarks = l.state.ComputeConditions(), l.state.ComputeWatermarks()
	defer l.publisher.FinishCommit()
	return l.rows.CommitBatch()
}
