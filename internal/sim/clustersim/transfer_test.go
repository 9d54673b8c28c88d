package clustersim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// The peers lose the note of their newest snapshot in a crash, and need the importing replica to certify it again.
func TestInterruptedImportNeedsNoFurtherOffer(t *testing.T) {
	t.Parallel()
	runScripted(t, 1, 4, func(s *simulation) {
		s.runFor(2 * time.Second)
		importer := s.machines[3]
		s.wipeMachine(importer, 0)
		waitUntil(t, s, 10*time.Second, func() bool { return isRunning(importer) && importer.process.GetLedger().IsImporting() })
		require.NoError(t, importer.store.Sync())
		s.network.intercept = func(_ *machine, content *wire.PeerMessage, _ func()) bool { return content.GetSnapshotOffer() != nil }
		s.crashMachine(s.machines[2])
		restartAllMachines(s)
		waitUntil(t, s, 10*time.Second, func() bool { return isRunning(importer) && !importer.process.GetLedger().IsImporting() })
	})
}

func TestOutdatedOfferIsNoTransferTarget(t *testing.T) {
	t.Parallel()
	runScripted(t, 1, 4, func(s *simulation) {
		m := s.machines[0]
		var outdatedNote []byte
		s.network.intercept = func(_ *machine, content *wire.PeerMessage, _ func()) bool {
			if offer := content.GetSnapshotOffer(); offer != nil {
				outdatedNote = offer.Checkpoint
			}
			return false
		}
		s.runFor(2 * time.Second)
		s.wipeMachine(m, 0)
		waitUntil(t, s, 10*time.Second, func() bool { return !m.isUnrecovered })
		require.NotNil(t, outdatedNote)
		s.runFor(2 * time.Second)

		offerCount := 0
		s.network.intercept = func(_ *machine, content *wire.PeerMessage, _ func()) bool {
			if offer := content.GetSnapshotOffer(); offer != nil {
				offer.Checkpoint = outdatedNote
				offerCount++
			}
			require.Nil(t, content.GetSnapshotChunkRequest())
			return false
		}
		s.wipeMachine(m, 0)
		waitUntil(t, s, 10*time.Second, func() bool { return offerCount > 6 })
	})
}

func TestOnePeerStartsNoTransferOnAReadyReplica(t *testing.T) {
	t.Parallel()
	runScripted(t, 1, 4, func(s *simulation) {
		s.network.rewrite = func(sender, _ *machine, content *wire.PeerMessage) *wire.PeerMessage {
			require.Nil(t, content.GetSnapshotOfferRequest())
			if status := content.GetStatus(); status != nil && sender.index == 3 {
				status.RetainedEpoch = 1
			}
			if content.GetAcknowledgement() != nil {
				return nil
			}
			return content
		}
		s.runFor(5 * time.Second)
		s.network.rewrite = nil
	})
}

// Replica 0 alone holds the lost block, and only in memory, because its round has no quorum of authors.
func TestRestoredReplicaSignsNoSecondBlockInAnOpenRound(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		runScripted(t, seed, 4, func(s *simulation) {
			restored, absent := s.machines[1], s.machines[2]
			s.crashMachine(s.machines[3])
			s.runFor(4 * time.Second)
			backup := restored.store.Clone()
			s.runFor(200 * time.Millisecond)
			// Without the acknowledgements, replica 2 does not propose in the round that the others open.
			s.network.intercept = func(receiver *machine, content *wire.PeerMessage, _ func()) bool {
				return receiver == absent && (content.GetAcknowledgement() != nil || content.GetRoundCertificate() != nil)
			}
			s.runFor(2 * time.Second)
			s.crashMachine(restored)
			s.network.intercept = nil
			s.network.rewrite = func(sender, receiver *machine, content *wire.PeerMessage) *wire.PeerMessage {
				if sender == absent && receiver.index == 0 && content.GetBlock() != nil || sender == restored && receiver.index == 0 && content.GetSyncRequest() != nil {
					return nil
				}
				return content
			}
			s.restartMachine(absent, 0)
			s.runFor(time.Second)
			s.replaceDisk(restored, backup)
			s.startMachine(restored)
			s.runFor(3 * time.Second)
			s.network.rewrite = nil
			commitCount := len(s.log.commits)
			waitUntil(t, s, 10*time.Second, func() bool { return len(s.log.commits) > commitCount+3 })
			require.Zero(t, s.machines[0].process.GetCounters().IncarnationConflicts)
		})
	}
}
