package clustersim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
)

// The longer side has more commits too, so its checkpoint alone does not distinguish the fork from a lag.
func TestShorterSideOfAForkKeepsTheEvidenceOfOneLongerPeer(t *testing.T) {
	t.Parallel()
	const longer = 3
	runRestore(t, 1, 4, 600, func(r *restore) {
		r.decideClaims(1)
		old := r.backUpDisks()
		r.decideClaims(1)
		kept := r.backUpDisks()[:longer]
		r.restoreDisks(old, nil)
		r.runUnderLoad(30 * time.Second)
		requireConflicts := func() {
			r.requireHalt()
			for _, m := range r.machines {
				_, hasConflict := errors.AsType[*replica.Conflict](m.process.GetLogProblem())
				require.True(t, hasConflict, "replica %d: %v", m.index, m.process.GetLogProblem())
			}
		}
		r.restoreDisks(append(kept, r.backUpDisks()[longer]), nil)
		requireConflicts()

		r.restoreDisks(append(r.backUpDisks()[:longer], nil), nil)
		requireConflicts()
		r.acceptLoss()
	})
}

// The replicas sign no block, so nothing else syncs the block log that holds the shown checkpoint.
func TestHaltForMissingRecordsOutlastsAPowerLoss(t *testing.T) {
	t.Parallel()
	runRestore(t, 1, 4, 600, func(r *restore) {
		r.decideClaims(1)
		r.isGatewayRunning = true
		r.restoreDisks(make([]*memstore.Store, 4), nil)
		r.requireHalt()
		r.runFor(time.Second)

		r.isGatewayRunning = false
		for _, m := range r.machines {
			m.store.Crash(0)
			r.restartMachine(m, time.Second)
		}
		r.requireHalt()
	})
}

// A faulty peer sends a lagging replica a valid proof, which agrees with its log, and a forged one.
func TestForkProofHaltsNoLaggingReplica(t *testing.T) {
	t.Parallel()
	for _, isForged := range []bool{false, true} {
		runRestore(t, 1, 4, 600, func(r *restore) {
			r.decideClaims(1)
			old := r.backUpDisks()[0]
			r.decideClaims(2)
			proof := requireValue(r.machines[3].process.GetLedger().ReadRange(0, 1, r.trusted.Size))
			if isForged {
				proof.Records = [][]byte{r.records[1]}
			}
			isCatchUpBlocked := true
			r.network.rewrite = func(sender, _ *machine, content *wire.PeerMessage) *wire.PeerMessage {
				if report := content.GetHistoryReport(); report != nil && sender.index == 3 {
					report.ForkProof = proof
				}
				return content
			}
			r.network.intercept = func(_ *machine, content *wire.PeerMessage, _ func()) bool {
				return isCatchUpBlocked && content.GetHistoryReport() == nil
			}
			r.restoreDisks(append([]*memstore.Store{old}, r.backUpDisks()[1:]...), nil)
			r.runFor(4 * time.Second)
			require.EqualValues(t, 1, r.machines[0].process.GetLedger().GetLogSize())
			isCatchUpBlocked = false
			r.decideClaims(1)
		})
	}
}
