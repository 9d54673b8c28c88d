package archivesim

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/verify"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestSeeds")
	seedCount = flag.Uint64("seeds", 40, "number of seeds of TestSeeds")
)

const operationCount = 10

// simulation is one run: a cluster, and the model that judges it.
type simulation struct {
	simulatedCluster
	layout
	// random is seeded again for each operation, so that no schedule changes the draws of later ones.
	random       *rand.Rand
	liarReplicas []int
	eventCounts  map[string]int

	generation      uint32
	log             []verify.Event
	decisions       []*decisionModel
	submissionTimes map[string]time.Time
	shownPayments   map[uint64][]byte
	horizon         time.Time
	restoreTime     time.Time

	stores []*bucketModel
	// urls holds the current URLs, and allURLs the earlier ones too.
	urls, allURLs []string
	// singleCopyBefore is the time before which the nodes may lack a decision, as of the last change of urls.
	singleCopyBefore      time.Time
	hasEvicted, hasLosses bool
	// needsArchiver means that the loss of all disks is outside the fault assumptions until the buckets are whole.
	needsArchiver bool
	needsTakeover bool
}

type operation struct {
	name   string
	weight int
	run    func(*simulation)
}

var operations = []operation{
	{"decide claims", 2, func(s *simulation) { s.decideClaims(1 + s.random.IntN(6)) }},
	{"run load", 8, (*simulation).runLoad},
	{"wait for eviction", 3, func(s *simulation) { s.endNodeFaults(); s.waitUntilEvicted() }},
	{"end faults", 1, (*simulation).endFaults},
	{"wait for whole buckets", 1, func(s *simulation) { s.waitUntilWhole() }},
	{"bucket outage", 2, func(s *simulation) { s.failBucket(outageRates) }},
	{"refuse writes", 1, func(s *simulation) { s.failBucket(failureRates{refusedWrite: 1}) }},
	{"leave writes unconfirmed", 1, func(s *simulation) { s.failBucket(failureRates{unconfirmedWrite: 0.5}) }},
	{"fail some requests", 2, func(s *simulation) { s.failBucket(failureRates{0.1, 0.2, 0.2}) }},
	{"empty a bucket", 2, (*simulation).emptyBucket},
	{"delete a bucket", 1, (*simulation).deleteBucket},
	{"roll a bucket back", 2, (*simulation).rollBackBucket},
	{"damage objects", 2, (*simulation).damageObjects},
	{"add a bucket", 3, func(s *simulation) { s.changeArchives(func(*bucketModel) []string { return []string{s.addStore()} }) }},
	{"add an alias", 2, func(s *simulation) {
		s.changeArchives(func(kept *bucketModel) []string { return []string{s.addURL(kept)} })
	}},
	{"drop a bucket", 1, func(s *simulation) { s.changeArchives(func(*bucketModel) []string { return nil }) }},
	{"erase a history", 2, (*simulation).eraseHistory},
	{"set retention", 1, (*simulation).setRetention},
	{"replace a voter", 1, (*simulation).replaceVoter},
	{"stall models", 2, func(s *simulation) { s.stallModels(1 + s.random.IntN(s.getFaultLimit())) }},
	{"vote after an abort", 1, func(s *simulation) { s.abortClaims(false) }},
	{"vote after an eviction", 1, func(s *simulation) { s.abortClaims(true) }},
	{"crash nodes", 2, (*simulation).crashNodes},
	{"replace a disk", 1, (*simulation).replaceDisk},
	{"crash the archivers", 2, (*simulation).crashArchivers},
	{"lose all disks", 1, func(s *simulation) { s.loseAllDisks(false, false) }},
	{"lose all disks with old backups", 2, func(s *simulation) { s.loseAllDisks(true, false) }},
	{"move the archive and lose all disks", 1, func(s *simulation) { s.moveArchive(); s.loseAllDisks(true, false) }},
	{"lose all disks and a bucket", 1, func(s *simulation) { s.loseAllDisks(s.random.IntN(2) == 0, true) }},
}

// requiredEvents must occur in TestSeeds, beside every operation.
var requiredEvents = []string{
	"evicted decision", "shown payment", "void decision", "erasure", "retention horizon", "accepted set-archive", "refused set-archive", "refused restore",
	"late ballot on abort", "late ballot after an eviction", "damage that verify reports", "liar: forge", "liar: withhold",
}

// drawElement uses one draw whatever the length of elements, which may depend on the schedule.
func drawElement[Element any](s *simulation, elements []Element) Element {
	return elements[int(s.random.Float64()*float64(len(elements)))]
}

func (s *simulation) countEvent(name string) { s.eventCounts[name]++ }

func TestMain(m *testing.M) {
	debug.SetGCPercent(400)
	simkeys.InstallHashSignatures(func([]byte, bool) {})
	// The encoder of the process creates its channel at its first use, which must not be in a bubble.
	bundle := &verify.AuditBundle{Claim: testcluster.NewClaim(0)}
	if _, _, _, err := new(archive.Compressor).AppendExtent(nil, bundle); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// layout is the state in which a run starts.
type layout struct {
	nodeCount, archiverCount int
	// liarBehaviors holds those from which each of f liars draws. It is empty without liars.
	liarBehaviors []string
	// With two URLs and one store, the second URL is an alias.
	urlCount, storeCount int
	// fillsFirstPack starts so near the end of the first pack that the operations pass it.
	fillsFirstPack bool
}

func drawLayout(seed uint64, random *rand.Rand) layout {
	drawn := layout{nodeCount: 4, archiverCount: 1 + random.IntN(4)/3, urlCount: 2, storeCount: 2, fillsFirstPack: seed%20 == 10}
	if random.IntN(2) == 0 {
		drawn.liarBehaviors = []string{"forge", "withhold"}
	}
	// Such a run costs as much as ten others.
	if seed%200 == 39 {
		drawn.nodeCount = 13
	}
	if choice := random.IntN(6); choice < 2 {
		drawn.urlCount, drawn.storeCount = 1+choice, 1
	}
	return drawn
}

// startSimulation returns once the buckets hold the first decisions. It must run in a bubble.
func startSimulation(t *testing.T, start layout, random *rand.Rand, eventCounts map[string]int) *simulation {
	s := &simulation{layout: start, random: random, eventCounts: eventCounts, submissionTimes: map[string]time.Time{}, shownPayments: map[uint64][]byte{}}
	s.t, s.logger = t, slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	slog.SetDefault(s.logger)
	var liars []scenario.Adversary
	if len(s.liarBehaviors) > 0 {
		s.liarReplicas = s.random.Perm(s.nodeCount)[:s.getFaultLimit()]
	}
	for _, replica := range s.liarReplicas {
		behavior := drawElement(s, s.liarBehaviors)
		liars = append(liars, scenario.Adversary{Replicas: []int{replica}, Behavior: behavior})
		s.countEvent("liar: " + behavior)
	}
	for range s.storeCount {
		s.urls = append(s.urls, s.addStore())
	}
	if s.urlCount > s.storeCount {
		s.urls = append(s.urls, s.addURL(s.stores[0]))
	}
	t.Logf("%d nodes, %d archivers, liars %v, buckets %q", s.nodeCount, s.archiverCount, liars, s.urls)
	s.startCluster(s.nodeCount, liars, s.urls)
	s.endFaults()
	s.waitUntil("first decision", func() error {
		if s.decideClaims(4); len(s.decisions) == 0 {
			return fmt.Errorf("none of %d claims is decided", len(s.submissionTimes))
		}
		return nil
	})
	if s.fillsFirstPack {
		s.decideClaims(archive.BundleSize - 20)
	}
	s.waitUntilWhole()
	return s
}

func runSeeds(t *testing.T, firstSeed, seedCount uint64) (eventCounts map[string]int) {
	var weighted []operation
	for _, candidate := range operations {
		for range candidate.weight {
			weighted = append(weighted, candidate)
		}
	}
	eventCounts = map[string]int{}
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				s := startSimulation(t, drawLayout(seed, random), random, eventCounts)
				for step := range uint64(operationCount) {
					s.random = rand.New(rand.NewPCG(seed, 1+step))
					drawn := drawElement(s, weighted)
					t.Logf("%v: %s, with %d records and buckets %q", time.Since(s.startTime), drawn.name, len(s.log), s.urls)
					drawn.run(s)
					s.countEvent(drawn.name)
					s.observeCluster()
					for _, store := range s.listStores() {
						store.earlierStates = append(store.earlierStates, store.copyObjects())
					}
				}
				t.Logf("%v: final checks", time.Since(s.startTime))
				s.checkFinalState()
			})
		})
	}
	return eventCounts
}

func TestFirstSeeds(t *testing.T) { runSeeds(t, 0, 2) }

func TestSeeds(t *testing.T) {
	selection.SkipUnlessSelected(t)
	eventCounts := runSeeds(t, *firstSeed, *seedCount)
	t.Log(eventCounts)
	if *firstSeed != 0 || *seedCount < 40 {
		return
	}
	for _, expected := range operations {
		require.NotZero(t, eventCounts[expected.name], expected.name)
	}
	for _, name := range requiredEvents {
		require.NotZero(t, eventCounts[name], name)
	}
}
