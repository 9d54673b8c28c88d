package ledger

import (
	"fmt"

	"github.com/lorvane/quorate/record"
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
	l.state.AdminSequence = uint64(generation) * adminSequencesPerGeneration
	l.state.WaivedMask, l.state.DissentWaivedMask = 0, 0
	for _, key := range revokedClientKeys {
		// The void log may also have added the key. Each call fails, without effect, if it is not needed.
		_ = l.addClientKey(fmt.Sprintf("lost-%.8x", key), key)
		_ = l.revokeClientKey("", key)
	}
	for _, encoded := range lostEpochRecords {
		if err := (&execution{Ledger: l}).repeatEpoch(encoded); err != nil {
			return fmt.Errorf("repeat the record of epoch %d in log generation %d: %w", l.membership.Epoch+1, generation, err)
		}
	}
	// A snapshot follows, and restoreSnapshot derives the same values.
	l.conditions, l.watermarks = l.computeConditions(), l.computeWatermarks()
	defer l.publisher.finishCommit()
	return l.rows.CommitBatch()
}

func (e *execution) repeatEpoch(encoded []byte) error {
	entry, err := record.Decode(encoded)
	if err != nil {
		return err
	}
	epoch := entry.Epoch
	if epoch.Admins != nil {
		err = e.setAdmins(&record.AdminCommand{Admins: epoch.Admins})
	} else {
		e.nextMembership, err = epoch.ApplyTo(e.membership)
	}
	if err != nil {
		return err
	}
	if e.appendEpochRecord(epoch); e.isMembershipChanging() {
		return e.adoptMembership()
	}
	e.startEpoch()
	return nil
}

const adminSequencesPerGeneration = 1_000_000_000

// GetGeneration returns the argument of the last EnterGeneration that led to this state, or 0.
func (l *Ledger) GetGeneration() uint32 {
	return uint32(l.state.AdminSequence / adminSequencesPerGeneration)
}
