package clustersim

import (
	"errors"
	"flag"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

var (
	firstSeed      = flag.Uint64("first-seed", 0, "first seed of TestSeeds")
	seedCount      = flag.Uint64("seeds", 30, "number of seeds of TestSeeds; from 300, they must reach every coverage point")
	replicaCount   = flag.Int("replicas", 0, "committee size of TestSeeds; 0 derives it from each seed")
	maxFailures    = flag.Int("max-failures", 1, "number of failed seeds after which TestSeeds stops")
	onlyMembership = flag.Bool("only-membership", false, "make TestSeeds run each seed only with membership changes")
	onlyDisputes   = flag.Bool("only-disputes", false, "make TestSeeds run each seed only with disputes and their retries")
	onlyCheck      = flag.String("only-check", "", "if set, TestSeeds ignores the violations of other checks")
	isTracing      = flag.Bool("trace-events", false, "print the faults and stages of each run")
	usesEd25519    = flag.Bool("ed25519", false, "make real signatures, which is several times slower and turns off their part of the CPU model")
)

func TestMain(m *testing.M) {
	if flag.Parse(); !*usesEd25519 {
		installHashSignatures()
	}
	// A run uses one goroutine, so a few that overlap show the race detector all shared state.
	if selection := flag.Lookup("test.run").Value; testing.Short() && selection.String() == "" {
		*seedCount = 8
		if err := selection.Set("^TestSeeds$"); err != nil {
			panic(err)
		}
	}
	// A run allocates quickly and retains little.
	debug.SetGCPercent(400)
	m.Run()
}

// TestSeeds runs a range of seeds. To reproduce one:
//
//	go test ./internal/sim/clustersim -run TestSeeds -first-seed N -seeds 1 -trace-events
func TestSeeds(t *testing.T) {
	var (
		mutex         sync.Mutex
		failureCount  int
		counts        = map[CoveragePoint]int{}
		runsBySize    = map[int]int{}
		recoveryTimes []time.Duration
		group         errgroup.Group
	)
	group.SetLimit(runtime.GOMAXPROCS(0))
	var runs []Options
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		if !*onlyDisputes && (*onlyMembership || seed%3 == 2) {
			runs = append(runs, buildOptions(seed, *replicaCount))
			runs[len(runs)-1].ChangesMembership = true
		}
		if seed%3 == 1 || *onlyDisputes {
			disputes := buildOptions(seed, *replicaCount)
			disputes.HasDisputes, disputes.ChangesMembership = true, *onlyMembership || seed%2 == 0
			if seed%5 < 2 {
				disputes.RulesVersion = 5
			}
			runs = append(runs, disputes)
		}
		if *onlyMembership || *onlyDisputes {
			continue
		}
		runs = append(runs, buildOptions(seed, *replicaCount))
		// Upgraded clusters run earlier rules until the activation. Only under version 3 does a run have enough claims to change a replica status.
		if rulesVersion := [...]uint32{3, 4, 0, 3, 0, 0}[seed%6]; rulesVersion != 0 {
			runs = append(runs, buildOptions(seed, *replicaCount))
			runs[len(runs)-1].RulesVersion = rulesVersion
		}
	}
	// Few runs change a replica status, so further seeds follow until both kinds of replica have become abstaining.
	requiredCount, checksCoverage := len(runs), *seedCount >= 300 && *onlyCheck == "" && !*onlyDisputes
	for offset := *seedCount; checksCoverage && !*onlyMembership && offset < 5**seedCount; offset++ {
		runs = append(runs, Options{Seed: 3 * (*firstSeed + offset), ReplicaCount: *replicaCount, RulesVersion: 3})
	}
	for runIndex, options := range runs {
		seed := options.Seed
		group.Go(func() error {
			mutex.Lock()
			isStopped := failureCount >= *maxFailures ||
				runIndex >= requiredCount && counts[CoverageAbstainingHonest] > 0 && counts[CoverageAbstainingByzantine] > 0
			mutex.Unlock()
			if isStopped {
				return nil
			}
			report, err := Run(options)
			mutex.Lock()
			defer mutex.Unlock()
			if violation, isViolation := errors.AsType[*Violation](err); isViolation && (*onlyCheck == "" || violation.Check == Check(*onlyCheck)) {
				failureCount++
				t.Errorf("seed %d, %d replicas: %v (rules version option %d, membership changes: %v, disputes: %v)",
					seed, report.ReplicaCount, err, options.RulesVersion, options.ChangesMembership, options.HasDisputes)
			} else if report.RecoveryTime > livenessTimeout/2 {
				t.Logf("seed %d, %d replicas: recovery took %v", seed, report.ReplicaCount, report.RecoveryTime)
			}
			for point, count := range report.Counts {
				counts[point] += count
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
	for _, point := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%s: %d", point, counts[point])
	}
	if checksCoverage {
		requireReached(t, counts, CoverageTrial, CoverageByzantineLearner, CoveragePromotion, CoverageRemoval, CoverageSwap,
			CoverageHigherFaultLimit, CoverageLowerFaultLimit, CoverageChangeWithOpenCommit, CoverageReleaseByRemoval,
			CoverageAbstentions, CoverageLoneAnswer, CoverageAnswerAfterAbort, CoverageAnswerAfterExpiry, CoverageReleasedRetry, CoverageDisputedRetry,
			CoverageRetryOfSeveralAborts, CoverageRemovedDissenter, CoverageRetryAcrossVersions, CoverageFinalizationAcrossVersions)
	}
	if checksCoverage && !*onlyMembership {
		requireReached(t, counts,
			CoverageCommit, CoverageAbort, CoverageExpiry, CoverageAmendment, CoverageRetriedAttempt,
			CoveragePredecessorMismatch, CoverageReplayedSubmission, CoverageQuorumRead, CoverageAudit,
			CoverageExclusion, CoverageReinstatement, CoverageEpoch, CoveragePolicyChange, CoverageLostWrites,
			CoverageStorageFailure, CoverageCrashInTransfer, CoverageFullRestart, CoverageWipe, CoverageRollback,
			CoverageDetectedLoss, CoverageHonestConflict, CoverageIncarnationConflict, CoverageStateTransfer,
			CoverageRejectedResponse, CoverageFalseAccusation, CoverageLeaderTimeout,
			CoverageAbstainingHonest, CoverageAbstainingByzantine, CoverageSplitSlot, CoverageSecondBallot,
			CoverageLateVote, CoverageLateBallot, CoverageByzantineLateBallot, CoverageForgedLateVote, CoverageLateVoteAccusation,
			CoverageFinalization, CoverageQueuedFinalization, CoverageWaiverRemoval, CoverageAwaitingBallots, CoverageMissingBallots, CoverageLateContest,
			CoverageReleaseByWaiver, CoverageReleaseByDissentWaiver, CoverageReleaseByExclusion, CoverageReleaseByTimeout)
	}
}

func buildOptions(seed uint64, replicaCount int) Options {
	options := Options{Seed: seed, ReplicaCount: replicaCount}
	if *isTracing {
		options.Trace = os.Stdout
	}
	return options
}

func requireReached(t *testing.T, counts map[CoveragePoint]int, points ...CoveragePoint) {
	t.Helper()
	for _, point := range points {
		require.Positive(t, counts[point], "no run reached %s", point)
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

// In this run, a wiped replica ends its recovery in an epoch whose certificate it does not have yet.
func TestRecoveryVerifiesReportedHeadersOnceTheirEpochIsCertified(t *testing.T) {
	_, err := Run(buildOptions(9305566, 0))
	require.NoError(t, err)
}

// In this run, a removed voter stops while only a Byzantine replica has the certificate of that removal.
func TestRemovedVoterMayStopBeforeAnHonestReplicaHasTheEpoch(t *testing.T) {
	_, err := Run(Options{Seed: 916118, ChangesMembership: true})
	if violation, isViolation := errors.AsType[*Violation](err); isViolation {
		require.Equal(t, CheckLiveness, violation.Check)
	}
	knownissue.ExpectFailure(t, "liar-withholds-the-epoch.md", func(t testing.TB) { require.NoError(t, err) })
}

func TestSeedsOfEarlierFailuresPass(t *testing.T) {
	for name, options := range map[string]Options{
		"one liar dissents under two families":      {Seed: 710092, HasDisputes: true, ChangesMembership: true},
		"waiver of a lone denial of version 5":      {Seed: 809440, HasDisputes: true, ChangesMembership: true, RulesVersion: 5},
		"liars abstain in a disputed retry":         {Seed: 809122, HasDisputes: true, ChangesMembership: true},
		"removal ends an exclusion in version 5":    {Seed: 812230, HasDisputes: true, ChangesMembership: true, RulesVersion: 5},
		"abort of version 5 has no timing":          {Seed: 815260, HasDisputes: true, ChangesMembership: true, RulesVersion: 5},
		"version 5 waives a former voter":           {Seed: 816000, HasDisputes: true, ChangesMembership: true, RulesVersion: 5},
		"replacement and exclusion in one commit":   {Seed: 800176},
		"activation leaves no ballot that releases": {Seed: 710116, HasDisputes: true, ChangesMembership: true, RulesVersion: 5},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := Run(options)
			require.NoError(t, err)
		})
	}
}
