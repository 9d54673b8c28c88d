package clustersim

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// A peer on the longer side of a fork falsely reports that every log is a prefix of its own.
func TestFalseConfirmationAddsNoRecordsToTheShorterSideOfAFork(t *testing.T) {
	t.Parallel()
	const liar = 3
	runRestore(t, 1, 4, 600, func(r *restore) {
		r.decideClaims(1)
		old := r.backUpDisks()
		r.decideClaims(1)
		kept, keptRecords := r.backUpDisks(), r.records
		r.restoreDisks(old, nil)
		r.runUnderLoad(30 * time.Second)
		r.network.rewrite = func(sender, _ *machine, content *wire.PeerMessage) *wire.PeerMessage {
			if report := content.GetHistoryReport(); report != nil && sender.index == liar {
				report.PrefixPeers, report.DivergedPeers = math.MaxUint64, 0
			}
			return content
		}
		r.restoreDisks(append(kept[:liar], r.backUpDisks()[liar]), nil)
		r.runFor(lateStartDelay)
		for _, honest := range r.machines[:liar] {
			require.EqualValues(t, len(keptRecords), honest.process.GetLedger().GetLogSize())
		}
	})
}
