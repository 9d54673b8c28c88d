package clustersim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
)

// The only snapshot that the backup can offer has a certificate of generation 0.
func TestBackupOfAnEarlierGenerationRestoresEmptyDisks(t *testing.T) {
	t.Parallel()
	runRestore(t, 1, 4, 4, func(r *restore) {
		r.decideClaims(2)
		r.runFor(40 * time.Second)
		disks := []*memstore.Store{r.backUpDisks()[0], nil, nil, nil}
		for restoreIndex := range 3 {
			r.decideClaims(1)
			r.isGatewayRunning = true
			if restoreIndex == 2 {
				// The holder stores the loss acceptance and restarts before any peer has started.
				r.restoreDisks(disks, map[int]time.Duration{1: time.Hour, 2: time.Hour, 3: time.Hour})
				r.runFor(3 * time.Second)
				disks[0] = r.backUpDisks()[0]
			}
			r.restoreDisks(disks, map[int]time.Duration{0: time.Second})
			r.runFor(20 * time.Second)
			r.requireHalt()
			for _, m := range r.machines {
				require.EqualValues(t, 2, m.process.GetLedger().GetLogSize(), "restore %d\n%s", restoreIndex, r.describeMachines())
			}
			r.acceptLoss()
		}
	})
}

func TestBackupsThatPassTheAcceptedCommitKeepTheirRecords(t *testing.T) {
	t.Parallel()
	for _, voidRecordCount := range []int{0, 1} {
		runRestore(t, 1, 4, 600, func(r *restore) {
			r.decideClaims(2)
			old := r.backUpDisks()
			r.decideClaims(1)
			r.isGatewayRunning = true
			r.restoreDisks(old, nil)
			r.requireHalt()
			r.acceptLoss()

			r.isGatewayRunning = false
			r.restoreDisks(old, nil)
			r.waitForAll(isReady)
			for range voidRecordCount {
				r.submitClaim()
			}
			r.runFor(10 * time.Second)
			r.isGatewayRunning = true
			r.requireHalt()
			require.ErrorContains(t, r.machines[0].process.GetLogProblem(), "if the other nodes are ready, move")
			r.acceptLoss()
			require.Len(t, r.records, 2+voidRecordCount+2)
		})
	}
}

// Only the last acceptance is kept, and its commit index does not show that the backup has void commits.
func TestBackupThatAnEarlierLossHasVoidedRejoinsWithTheCertifiedArchive(t *testing.T) {
	t.Parallel()
	runRestore(t, 1, 4, 4, func(r *restore) {
		r.decideClaims(1)
		old, withVoidCheckpoint := r.backUpDisks(), memstore.New()
		h := &history{originalID: "void"}
		submitted := r.addSubmission(h, h.originalID, 1)
		for index := range submitted.replies {
			submitted.replies[index][0] = modelReply{claim.Approve, 4 * time.Second}
		}
		require.NoError(t, r.machines[0].process.Submit(r.signBatch(submitted, nil).item))
		r.runFor(3 * time.Second)
		withVoidClaim := r.backUpDisks()[3]
		r.runFor(5 * time.Second)
		require.NoError(t, replicastore.CopySafetyRows(r.machines[3].store, withVoidCheckpoint))
		r.isGatewayRunning = true
		for range 2 {
			r.restoreDisks(old, nil)
			r.requireHalt()
			r.acceptLoss()
			old = r.backUpDisks()
			r.decideClaims(1)
		}

		readArchive := func(m *machine) [][]byte {
			end := requireValue(auditlog.ReadPage(r.machines[0].store, 0)).EndIndex
			return requireValue(m.process.GetLedger().GetAuditLog().ServeEntries(&wire.ArchiveRequest{EndIndex: end})).Entries
		}
		for _, backup := range []*memstore.Store{withVoidClaim, withVoidCheckpoint} {
			r.restartMachine(r.machines[3], 0)
			r.machines[3].store = backup
			r.decideClaims(1)
			r.runFor(10 * time.Second)
			require.NotEmpty(t, readArchive(r.machines[0]))
			require.True(t, slices.EqualFunc(readArchive(r.machines[0]), readArchive(r.machines[3]), bytes.Equal), "the archives differ")
		}
	})
}

// A snapshot of a running node's volume holds only the synced writes.
func TestBackupSoonAfterAnAcceptedLossRestoresEmptyDisks(t *testing.T) {
	t.Parallel()
	runRestore(t, 1, 4, 40, func(r *restore) {
		r.decideClaims(1)
		r.runFor(4 * time.Minute)
		waitUntil(t, r.simulation, time.Minute, func() bool { return r.machines[0].process.GetLedger().GetCommitIndex()%40 < 5 })
		old := r.backUpDisks()
		r.decideClaims(1)
		r.isGatewayRunning = true
		r.restoreDisks(old, nil)
		r.requireHalt()
		r.generation = 1
		r.records = nil
		r.exchangeHistory(&wire.HistoryReport{LossAcceptance: r.collectEndorsements(r.describeHaltedLog(), 1).Encode()})
		r.decideClaims(2)
		// The restored record has ended the first of those waits. A backup without the last record would rightly halt.
		r.waitForAll(func(m *machine) bool { return m.process.GetCertified().Size == 3 })
		for index, backup := range r.backUpDisks() {
			disks := make([]*memstore.Store, len(r.machines))
			disks[index] = backup
			backup.Crash(0)
			r.restoreDisks(disks, nil)
			r.waitForAll(isReady)
		}
	})
}

func TestDraftCountsTheVoidRecordsOfARestoredBackup(t *testing.T) {
	t.Parallel()
	runRestore(t, 1, 4, 600, func(r *restore) {
		acceptBackups := func(disks []*memstore.Store, expectedVoidCount uint64) {
			r.isGatewayRunning = true
			r.restoreDisks(disks, nil)
			r.requireHalt()
			r.runFor(2 * time.Second) // A replica can halt before its replay ends.
			require.Equal(t, expectedVoidCount, r.draftAcceptance(r.describeHaltedLog()).VoidRecordCount)
			r.acceptLoss()
		}
		r.decideClaims(1)
		common := r.backUpDisks()
		r.decideClaims(1)
		withVoidRecord := r.backUpDisks()
		acceptBackups(common, 0)
		later := r.backUpDisks()
		r.decideClaims(1)
		longer := r.backUpDisks()
		acceptBackups(later, 0)
		acceptBackups(longer, 1)
		// The next two logs differ from the last accepted one at index 1. One is shorter than it, and one longer.
		otherSide, otherSideSize := r.backUpDisks(), r.machines[0].process.GetLedger().GetLogSize()
		acceptBackups(withVoidRecord, 2)
		require.Greater(t, otherSideSize, uint64(2))
		acceptBackups(otherSide, otherSideSize)
	})
}
