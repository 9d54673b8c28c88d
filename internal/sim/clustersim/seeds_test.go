package clustersim

import (
	"errors"
	"flag"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	firstSeed    = flag.Uint64("first-seed", 0, "first seed of TestSeeds")
	seedCount    = flag.Uint64("seeds", 300, "number of seeds of TestSeeds")
	replicaCount = flag.Int("replicas", 0, "committee size of TestSeeds; 0 derives it from each seed")
	maxFailures  = flag.Int("max-failures", 1, "number of failed seeds after which TestSeeds stops")
	onlyCheck    = flag.String("only-check", "", "if set, TestSeeds ignores the violations of other checks")
	isTracing    = flag.Bool("trace-events", false, "print the faults and stages of each run")
)

// TestSeeds runs a range of seeds. To reproduce one:
//
//	go test ./internal/sim/clustersim -run TestSeeds -first-seed N -seeds 1 -trace-events
func TestSeeds(t *testing.T) {
	var (
		mutex         sync.Mutex
		failureCount  int
		counts        = map[Situation]int{}
		runsBySize    = map[int]int{}
		recoveryTimes []time.Duration
		group         errgroup.Group
	)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		group.Go(func() error {
			mutex.Lock()
			isStopped := failureCount >= *maxFailures
			mutex.Unlock()
			if isStopped {
				return nil
			}
			report, err := Run(buildOptions(seed, *replicaCount))
			mutex.Lock()
			defer mutex.Unlock()
			if violation, isViolation := errors.AsType[*Violation](err); isViolation && (*onlyCheck == "" || violation.Check == Check(*onlyCheck)) {
				failureCount++
				t.Errorf("seed %d, %d replicas: %v", seed, report.ReplicaCount, err)
			} else if report.RecoveryTime > livenessTimeout/2 {
				t.Logf("seed %d, %d replicas: recovery took %v", seed, report.ReplicaCount, report.RecoveryTime)
			}
			for situation, count := range report.Counts {
				counts[situation] += count
			}
			runsBySize[report.ReplicaCount]++
			recoveryTimes = append(recoveryTimes, report.RecoveryTime)
			return nil
		})
	}
	require.NoError(t, group.Wait())

	slices.Sort(recoveryTimes)
	runCount := len(recoveryTimes)
	t.Logf("runs by committee size: %v; recovery time p50 %v, p99 %v, max %v",
		runsBySize, recoveryTimes[runCount/2], recoveryTimes[runCount*99/100], recoveryTimes[runCount-1])
	for _, situation := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%s: %d", situation, counts[situation])
	}
	if runCount >= 300 && *onlyCheck == "" {
		requireReached(t, counts,
			SituationCommit, SituationAbort, SituationExpiry, SituationAmendment, SituationRetriedAttempt,
			SituationPredecessorMismatch, SituationReplayedSubmission, SituationQuorumRead, SituationAudit,
			SituationExclusion, SituationReinstatement, SituationEpoch, SituationPolicyChange, SituationLostWrites,
			SituationStorageFailure, SituationCrashInTransfer, SituationFullRestart, SituationWipe, SituationRollback,
			SituationDetectedLoss, SituationHonestConflict, SituationIncarnationConflict, SituationStateTransfer,
			SituationSharedBlock, SituationRejectedResponse, SituationFalseAccusation, SituationLeaderTimeout)
	}
}

func buildOptions(seed uint64, replicaCount int) Options {
	options := Options{Seed: seed, ReplicaCount: replicaCount}
	if *isTracing {
		options.Trace = os.Stdout
	}
	return options
}

func requireReached(t *testing.T, counts map[Situation]int, situations ...Situation) {
	t.Helper()
	for _, situation := range situations {
		require.Positive(t, counts[situation], "no run reached %s", situation)
	}
}

func TestSeedReproducesRun(t *testing.T) {
	for seed := range uint64(8) {
		first, err := Run(Options{Seed: seed, ReplicaCount: 4})
		require.NoError(t, err)
		second, err := Run(Options{Seed: seed, ReplicaCount: 4})
		require.NoError(t, err)
		require.Equal(t, first, second, "seed %d", seed)
	}
}
