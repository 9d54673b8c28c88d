package clustersim

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// Each test in this file is an attack that succeeded against the uncertified DAG, or against the
// vote counting that went with it. journal/attack-search.md has the results of both designs.

// The Byzantine replicas are consecutive leaders, and one is in each family. With fiveHonest they
// are a quorum, which can leave fourHonest behind. dissenters are of two families, and so contest.
const (
	firstFour  = replicaset.Set(0b0_0000_0000_1111)
	fiveHonest = replicaset.Set(0b0_0110_1110_0000)
	fourHonest = allReplicas &^ firstFour &^ fiveHonest
	allHonest  = fiveHonest | fourHonest
	dissenters = fourHonest
)

// buildTestOptions derives the seed from the name of the test, so that parallel runs have different keys.
func buildTestOptions(t *testing.T) Options {
	return buildOptions(uint64(crc32.ChecksumIEEE([]byte(t.Name()))), productionReplicaCount)
}

// buildProfile makes all Byzantine replicas give the same ballots.
func buildProfile(denying replicaset.Set, verdict claim.Verdict, latency time.Duration) claimProfile {
	replies := ballotReplies{{verdict, latency}, {verdict, latency}}
	return claimProfile{Denying: denying, Byzantine: [...]ballotReplies{replies, replies, replies, replies}}
}

// completeRules applies each rule to all Byzantine replicas, always and once, unless it says otherwise.
func completeRules(rules ...attackRule) []attackRule {
	for index := range rules {
		rule := &rules[index]
		rule.RoundPeriod, rule.Count = max(rule.RoundPeriod, 1), max(rule.Count, 1)
		if rule.Senders == 0 {
			rule.Senders = allReplicas
		}
		if rule.Duration == 0 {
			rule.Duration = time.Hour
		}
	}
	return rules
}

func buildPlan(loadDuration time.Duration, profile claimProfile, rules ...attackRule) attackPlan {
	return attackPlan{
		MaxNetworkDelay: 2 * time.Millisecond, Byzantine: firstFour, LoadDuration: loadDuration, FastLatency: 500 * time.Millisecond,
		Profiles: []claimProfile{profile}, Rules: completeRules(rules...),
	}
}

// requireOutcome requires that the run keeps all bounds, and that every claim has the expected outcome.
// With -corpus it also stores plan, as a starting point for the search.
func requireOutcome(t *testing.T, plan attackPlan, expected claim.Outcome) measurement {
	t.Helper()
	options := buildTestOptions(t)
	plan.Seed = options.Seed
	result := evaluatePlan(plan, options)
	t.Logf("%+v", result.measurement)
	if *corpusDirectory != "" && len(plan.Rules) <= maxRuleCount && plan.MaxNetworkDelay+plan.DistantDelay <= maxSiteDelay {
		path := filepath.Join(*corpusDirectory, fmt.Sprintf("test.%d.json", plan.Seed))
		require.NoError(t, errors.Join(os.MkdirAll(*corpusDirectory, 0o755), os.WriteFile(path, requireValue(json.Marshal(result)), 0o644)))
	}
	require.Empty(t, result.listFailures())
	require.Equal(t, map[claim.Outcome]int{expected: plan.BurstCount + int(plan.LoadDuration/peakClaimInterval)}, result.Outcomes)
	return result.measurement
}

// The Byzantine replicas stay connected under this rule, and ordering needs every honest replica.
var sendOnlyStatuses = attackRule{Action: actionDrop, Receivers: allHonest, Kinds: ^getKind("status")}

// hideBlocks has an extra block of replica 0 certified at victim alone. All other replicas get
// decoys that reference the block and can never be accepted, and no Byzantine replica serves it.
func hideBlocks(roundOffset, victim, decoyCount int) []attackRule {
	return []attackRule{
		{Action: actionDrop, Senders: 1, Receivers: allReplicas, Kinds: kindOwnBlock | getKind("acknowledgement")},
		{Action: actionForge, Senders: 1, RoundOffset: roundOffset, Receivers: fiveHonest&^(1<<5) | 1<<victim, Endorsees: 1 << victim},
		{Action: actionForge, RoundOffset: 50, Count: decoyCount, Receivers: allHonest &^ (1 << victim), blockEdit: blockEdit{ReferencesForgery: true}},
		{Action: actionIgnore, Receivers: allHonest, Kinds: getKind("sync_request")},
	}
}

func TestDecoysDoNotStallOrdering(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	plan := buildPlan(3*time.Second, buildProfile(0, claim.Approve, 0), append(hideBlocks(0, 12, 4), sendOnlyStatuses)...)
	require.Positive(t, requireOutcome(t, plan, claim.SemanticCommit).RelayedForgeryCount)
}

func TestDecoysDoNotForceAborts(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	plan := buildPlan(10*time.Second, buildProfile(0, claim.NoVerdict, 0), hideBlocks(0, 12, 1)...)
	require.Positive(t, requireOutcome(t, plan, claim.SemanticCommit).RelayedForgeryCount)
}

func TestDecoysDoNotHideDissent(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	plan := buildPlan(3*time.Second, buildProfile(dissenters, claim.Approve, 0), hideBlocks(-40, 11, 1)...)
	require.Positive(t, requireOutcome(t, plan, claim.Abort).RelayedForgeryCount)
}

// The Byzantine replicas only choose when to answer, and keep the rounds at full speed. Four honest
// models need 6 s, and the others 1 s.
func TestByzantineTimingDoesNotExcludeSlowModels(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for name, profile := range map[string]claimProfile{
		"never vote":      buildProfile(0, claim.NoVerdict, infiniteLatency),
		"abstain at once": buildProfile(0, claim.NoVerdict, 0),
		"agree late":      buildProfile(dissenters, claim.Approve, 7*time.Second),
		"agree at once":   buildProfile(dissenters, claim.Approve, 0),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := buildPlan(0, profile, attackRule{Action: actionLoad, Senders: 1})
			plan.BurstCount, plan.Slow, plan.SlowLatency, plan.FastLatency = 40, dissenters, 6*time.Second, time.Second
			requireOutcome(t, plan, map[bool]claim.Outcome{true: claim.SemanticCommit, false: claim.Abort}[profile.Denying == 0])
		})
	}
}

// Four silent replicas fill 15 old slots each, twice at eight honest replicas, and show the ninth
// a third version of 2 MiB.
func TestLargeThirdVersionsDoNotHaltOrdering(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	rules := []attackRule{sendOnlyStatuses}
	for roundOffset := -16; roundOffset < -1; roundOffset++ {
		padding := attackRule{Action: actionForge, RoundOffset: roundOffset, Start: 2 * time.Second, Duration: 200 * time.Millisecond}
		large := padding
		padding.Count, padding.Receivers = 2, allHonest&^(1<<12)
		large.Receivers, large.Endorsees = 1<<12, allHonest
		large.blockEdit = blockEdit{ReferencesForgery: true, PaddingBytes: block.MaxEncodedBytes - 4096}
		rules = append(rules, padding, large)
	}
	requireOutcome(t, buildPlan(5*time.Second, buildProfile(0, claim.Approve, 0), rules...), claim.SemanticCommit)
}

// Replica 12 is helped to commit first, by blocks of an excluded replica that only it knows to be
// certified. It then accepts blocks whose nonexistent parents only it has collected.
func TestCollectedParentDoesNotHaltOrdering(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	garbageDepth := buildProductionParameters(0).garbageDepth
	rules := []attackRule{
		sendOnlyStatuses,
		{Action: actionForge, Senders: 1 << 1, Count: 2, Receivers: 1 << 5, Duration: time.Second, blockEdit: blockEdit{KeepsIncarnation: true}},
		{Action: actionForge, Senders: 1 << 1, Receivers: allHonest, Endorsees: 1 << 12},
	}
	for index, author := range []int{0, 2, 3} {
		edit := blockEdit{FalseParentDepth: garbageDepth - uint64(index)}
		rules = append(rules, attackRule{Action: actionForge, Senders: 1 << author, RoundOffset: -1, Receivers: allHonest, blockEdit: edit})
	}
	result := requireOutcome(t, buildPlan(6*time.Second, buildProfile(0, claim.Approve, 0), rules...), claim.SemanticCommit)
	require.Equal(t, 1, result.ExclusionCount)
}

// One replica signs 30 MiB of items that fail only after a costly check, in many versions of all
// uncollected rounds, and withholds their certificates so that one commit delivers them together.
func TestOneCommitHasBoundedCost(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	// Each block is as large as the budget allows, because a larger one is never certified.
	// The CPU model charges an accusation for its signature alone, which is a 25th of its cost.
	for name, test := range map[string]struct {
		edit      blockEdit
		stepLimit time.Duration
	}{
		"signatures":  {blockEdit{ForgedBatchCount: 72}, time.Second / 25},
		"accusations": {blockEdit{FalseAccusationCount: 8}, time.Second / 25},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rules := []attackRule{{Action: actionDrop, Senders: 1, Receivers: allReplicas, Kinds: kindOwnBlock | getKind("acknowledgement")}}
			for distance := range int(buildProductionParameters(0).garbageDepth) {
				rules = append(rules, attackRule{
					Action: actionForge, Senders: 1, RoundOffset: -distance, Count: 10, Receivers: fiveHonest, blockEdit: test.edit,
					Start: 4 * time.Second, Duration: 100 * time.Millisecond, Endorsees: allReplicas, EndorsementInterval: 300 * time.Millisecond,
				})
			}
			result := requireOutcome(t, buildPlan(5*time.Second, buildProfile(0, claim.Approve, 0), rules...), claim.SemanticCommit)
			require.Positive(t, result.RelayedForgeryCount)
			require.Greater(t, result.MaxStepTime, time.Duration(test.edit.ForgedBatchCount)*verificationCost)
			require.Less(t, result.MaxStepTime, test.stepLimit)
		})
	}
}

// Replica 4 equivocates in every round, replica 10 serves no block, and two honest replicas pause
// for 9 and 6 s.
func TestEquivocatorAndPausesDoNotStallOrdering(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	result, err := runTimed(buildTestOptions(t), 3*time.Millisecond, 1<<4|1<<10, func(r *timedRun) {
		startAttack(newCoalition(r), completeRules(
			attackRule{Action: actionAlter, Senders: 1 << 4, Receivers: 0b1010_1010_1010, blockEdit: blockEdit{KeepsIncarnation: true}},
			attackRule{Action: actionDrop, Senders: 1 << 10, Receivers: allReplicas, Kinds: getKind("block")},
		))
		r.scheduleAfter(time.Second, func() { r.pauseReplicas(1<<6, 9*time.Second) })
		r.scheduleAfter(2*time.Second, func() { r.pauseReplicas(1<<5, 6*time.Second) })
		r.impaired = 1<<5 | 1<<6
		r.runLoad(peakClaimInterval, 13*time.Second, func(int) ballotReplies {
			return ballotReplies{{claim.Approve, r.drawDuration(500*time.Millisecond, 4*time.Second)}}
		})
	})
	require.NoError(t, err)
	t.Logf("%+v", result)
	require.Empty(t, result.listFailures())
	require.Equal(t, 1, result.ExclusionCount)
	require.LessOrEqual(t, result.MaxWait, 13500*time.Millisecond, "the longest pause, the slowest call and ordering")
	require.Less(t, result.MaxPause, time.Second)
}

// Four replicas send one honest replica large blocks of every round that it keeps. The blocks share
// their bytes here, so the test counts the blocks that stay reachable.
func TestUnreferencedBlocksUseBoundedMemory(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for name, exclusionCount := range map[string]int{"excluded": 4, "active": 0} {
		t.Run(name, func(t *testing.T) {
			result, err := runTimed(buildTestOptions(t), 2*time.Millisecond, firstFour, func(r *timedRun) {
				c := newCoalition(r)
				startAttack(c, completeRules(sendOnlyStatuses, attackRule{
					Action: actionForge, Count: 2, Receivers: 1 << 5, Duration: 100 * time.Millisecond, blockEdit: blockEdit{KeepsIncarnation: exclusionCount > 0},
				}))
				r.runLoad(peakClaimInterval, 4*time.Second, func(int) ballotReplies { return ballotReplies{{Verdict: claim.Approve}} })
				retainedBytes := measureRetainedBytes(c, r.machines[12].process)
				t.Logf("%d MiB retained", retainedBytes>>20)
				require.Less(t, retainedBytes, 512<<20)
			})
			require.NoError(t, err)
			require.Equal(t, exclusionCount, result.ExclusionCount)
		})
	}
}

func measureRetainedBytes(c *coalition, victim *process) (byteCount int) {
	var sent []weak.Pointer[block.Block]
	for author := range c.byzantine.All() {
		for _, size := range []int{block.MaxEncodedBytes - 4096, block.MaxPayloadBytes, 1 << 17, 1 << 14} {
			template := c.signDraft(block.Draft{Author: author, Incarnation: uint64(size), Parents: []replicaset.Set{allHonest}, Items: [][]byte{make([]byte, size)}})
			for round := uint64(2); round < victim.GetRound()+256; round++ {
				// Receive relies on Decode for the signature, so a copy needs none of its own.
				copied := *template
				copied.Header = proto.CloneOf(template.Header)
				copied.Round, copied.Header.Round = round, round
				victim.stages[replica.OrdererStage].Receive(c.getClock(victim), author, replica.Inbound{Content: wrapBlock(&copied), Block: &copied})
				sent = append(sent, weak.Make(&copied))
			}
		}
	}
	runtime.GC()
	for pointer := range slices.Values(sent) {
		if retained := pointer.Value(); retained != nil {
			byteCount += len(retained.Encoded)
		}
	}
	return byteCount
}
