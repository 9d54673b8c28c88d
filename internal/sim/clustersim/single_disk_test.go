package clustersim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

var singleDiskSeedCount = flag.Uint64("single-disk-seeds", 12, "number of seeds of TestRestoreFromOneCurrentDisk")

// TestRestoreFromOneCurrentDisk takes backups during the faults of a random run, so they are of other
// epochs and policies, and of the middle of recoveries and state transfers. It then keeps one current
// disk. The committee must continue from it under all checks of the simulation.
func TestRestoreFromOneCurrentDisk(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*singleDiskSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			parameters := drawParameters(random, []int{4, 4, 7}[seed%3])
			parameters.byzantineCount, parameters.coldStartWait = 0, 15*time.Second
			s := newSimulation(buildOptions(seed, 0), random, parameters)
			require.NoError(t, s.runScript(func() {
				backups := map[*machine][]*memstore.Store{}
				for s.scheduleFault(); s.now < parameters.faultDuration; s.runFor(s.drawDuration(0, 5*time.Second)) {
					for _, m := range s.machines {
						backup := m.store.Clone()
						backup.Crash(random.IntN(backup.GetUnsyncedCount() + 1))
						backups[m] = append(backups[m], backup)
					}
				}
				s.healAndCheckLiveness()
				s.restoreAllButOne(backups)
				s.healAndCheckLiveness()
			}))
		})
	}
}

func (s *simulation) restoreAllButOne(backups map[*machine][]*memstore.Store) {
	// The restarts and heals that the faults have scheduled must not start a machine early.
	s.runFor(10 * time.Second)
	holder := s.drawMachine(isHonestMember)
	s.traceEvent("all disks but that of %v are restored", holder)
	report := &wire.HistoryReport{Checkpoints: [][]byte{holder.process.GetCertified().Note}, EpochCertificates: holder.process.GetEpochCertificates()}
	// A replica learns of the keys that its backup lacks from a gateway, if it knows none of its peers.
	isGatewayRunning := len(s.log.memberships) > 1 || s.drawChance(0.5)
	// The other replicas may have executed an empty commit that the holder has not.
	clear(s.log.commits)
	clear(s.log.snapshots)
	s.exceedsFaultLimit = true
	for _, m := range s.machines {
		s.restartMachine(m, s.drawDuration(0, s.parameters.coldStartWait-3*time.Second))
		if m != holder {
			s.replaceDisk(m, drawElement(s.random, append(backups[m], memstore.New())))
		}
	}
	for endTime := s.now + s.parameters.coldStartWait + 5*time.Second; s.now < endTime; s.runFor(200 * time.Millisecond) {
		for _, m := range s.listMachines(isRunning) {
			if s.drawChance(0.01) {
				s.restartMachine(m, s.drawDuration(0, time.Second))
			} else if isGatewayRunning {
				requireValue(m.process.ExchangeHistory(report))
				s.notifyInput(m.process)
			}
		}
	}
}
