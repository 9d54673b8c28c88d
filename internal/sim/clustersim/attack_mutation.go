package clustersim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	maxRuleCount    = 6
	maxProfileCount = 4
	// maxSiteDelay is the one-way delay between sites that are 80 ms apart.
	maxSiteDelay = 40 * time.Millisecond
	allReplicas  = replicaset.Set(1<<productionReplicaCount - 1)
)

// mutator changes a plan at random. Each list of setters defines the range of some fields: a new
// value runs all setters, and a mutation runs one.
type mutator struct {
	random *rand.Rand
	plan   attackPlan
}

func drawPlan(random *rand.Rand) attackPlan {
	m := &mutator{random: random, plan: attackPlan{Profiles: make([]claimProfile, 1)}}
	// Consecutive replicas are consecutive leaders.
	m.plan.Byzantine = drawElement(random, []replicaset.Set{0b1111, m.drawSubset(allReplicas, 4)})
	runAll(m.listWorkloadSetters())
	runAll(m.listProfileSetters(&m.plan.Profiles[0]))
	for range random.IntN(4) {
		m.addRule()
	}
	return mutatePlan(random, m.plan, m.plan)
}

// mutatePlan returns plan with a new seed and a few changes, one of which may copy a rule of donor.
func mutatePlan(random *rand.Rand, plan, donor attackPlan) attackPlan {
	plan.Seed, plan.Profiles, plan.Rules = random.Uint64(), slices.Clone(plan.Profiles), slices.Clone(plan.Rules)
	m := &mutator{random: random, plan: plan}
	for range 1 + random.IntN(4) {
		m.applyMutation(donor)
	}
	return m.plan
}

func (m *mutator) applyMutation(donor attackPlan) {
	plan := &m.plan
	switch choice := m.random.IntN(16); {
	case choice < 2:
		drawElement(m.random, m.listWorkloadSetters())()
	case choice < 5:
		drawElement(m.random, m.listProfileSetters(&plan.Profiles[m.random.IntN(len(plan.Profiles))]))()
	case choice < 6:
		plan.Profiles = append(plan.Profiles[:min(len(plan.Profiles), m.random.IntN(maxProfileCount))], claimProfile{})
		runAll(m.listProfileSetters(&plan.Profiles[len(plan.Profiles)-1]))
	case choice < 8 || len(plan.Rules) == 0:
		m.addRule()
	case choice < 9 && len(donor.Rules) > 0:
		copied := drawElement(m.random, donor.Rules)
		copied.Senders = m.drawSubset(plan.Byzantine, copied.Senders.Count())
		m.insertRule(copied)
	case choice < 11:
		m.removeRule()
	default:
		drawElement(m.random, m.listRuleSetters(&plan.Rules[m.random.IntN(len(plan.Rules))]))()
	}
}

func (m *mutator) addRule() {
	rule := attackRule{Action: drawElement(m.random, []attackAction{
		actionDrop, actionDrop, actionDelay, actionDelay, actionHold, actionFetch, actionLoad, actionDrop, actionReplay, actionFalsify, actionIgnore, actionAlter, actionAlter, actionForge, actionForge, actionForge, actionLoad,
	})}
	runAll(m.listRuleSetters(&rule))
	m.insertRule(rule)
}

func (m *mutator) insertRule(rule attackRule) {
	if len(m.plan.Rules) == maxRuleCount {
		m.removeRule()
	}
	m.plan.Rules = slices.Insert(m.plan.Rules, m.random.IntN(len(m.plan.Rules)+1), rule)
}

func (m *mutator) removeRule() {
	index := m.random.IntN(len(m.plan.Rules))
	m.plan.Rules = slices.Delete(m.plan.Rules, index, index+1)
}

func (m *mutator) listWorkloadSetters() []func() {
	plan := &m.plan
	return []func(){
		func() {
			plan.MaxNetworkDelay = m.drawMilliseconds(2, 2, 2, 10, 10, 40)
			plan.Distant = m.drawSubset(allReplicas&^plan.Byzantine, drawElement(m.random, []int{0, 0, 0, 0, 1, 4, 4, 9}))
			plan.DistantDelay = maxSiteDelay - plan.MaxNetworkDelay
		},
		func() {
			plan.Paused = m.drawSubset(allReplicas&^plan.Byzantine, drawElement(m.random, []int{0, 0, 0, 0, 0, 1, 4}))
			plan.PauseDuration = m.drawMilliseconds(700, 1400, 3000)
		},
		func() {
			plan.NarrativeBytes = drawElement(m.random, []int{0, 0, 0, 4 << 10, 32 << 10, 60 << 10})
			plan.HasByzantineEntry = plan.NarrativeBytes > 0
		},
		func() { plan.BurstCount = drawElement(m.random, []int{0, 0, 0, 0, 40, 40, 150}) },
		func() { plan.LoadDuration = m.drawMilliseconds(1000, 1000, 2000, 2000, 4000, 7000, 16_000) },
		func() { plan.Slow = m.drawSubset(allReplicas&^plan.Byzantine, m.random.IntN(10)) },
		func() { plan.SlowLatency = m.drawMilliseconds(1000, 3000, 6000, 8000, 8000, 9000, 25_000) },
		func() { plan.FastLatency = m.drawMilliseconds(500, 500, 1000) },
	}
}

func (m *mutator) listProfileSetters(profile *claimProfile) []func() {
	honest := allReplicas &^ m.plan.Byzantine
	drawReplies := func() (replies ballotReplies) {
		for ballot := range replies {
			replies[ballot].Verdict = drawElement(m.random, []claim.Verdict{claim.Approve, claim.Approve, claim.Deny, claim.NoVerdict})
			replies[ballot].Latency = drawElement(m.random, []time.Duration{0, 0, time.Duration(m.random.Int64N(int64(unansweredWaitLimit))), infiniteLatency})
		}
		return replies
	}
	return []func(){
		func() {
			profile.Denying = m.drawSubset(drawElement(m.random, []replicaset.Set{honest, m.plan.Slow}), drawElement(m.random, []int{0, 0, 1, 2, 3, 4, 4, 4}))
		},
		func() { profile.Abstaining = m.drawSubset(honest, drawElement(m.random, []int{0, 0, 0, 1, 2})) },
		func() { profile.Repeating = drawElement(m.random, []replicaset.Set{0, 0, honest}) },
		func() { profile.Byzantine[m.random.IntN(len(profile.Byzantine))] = drawReplies() },
		func() {
			replies := drawReplies()
			profile.Byzantine = [...]ballotReplies{replies, replies, replies, replies}
		},
	}
}

func (m *mutator) listRuleSetters(rule *attackRule) []func() {
	honest := allReplicas &^ m.plan.Byzantine
	drawRarely := func() bool { return m.random.IntN(4) == 0 }
	setKinds := func() {
		fields := (&wire.PeerMessage{}).ProtoReflect().Descriptor().Fields()
		kind := uint64(1) << fields.Get(m.random.IntN(fields.Len())).Number()
		rule.Kinds = drawElement(m.random, []uint64{allKinds, allKinds, kindOwnBlock, kindOwnBlock, allKinds &^ kindOwnBlock, getKind("acknowledgement"), kind, ^kind, rule.Kinds ^ kind, m.random.Uint64()})
	}
	setDelay := func() {
		rule.Delay = time.Duration(m.random.Int64N(1 + int64(m.drawMilliseconds(0, 0, 30, 100, 300, 1000, 3000))))
	}
	setCount := func() { rule.Count = drawElement(m.random, []int{1, 1, 2, 4}) }
	setSalt := func() { rule.Salt = m.random.Uint64() }
	setRoundOffset := func() {
		rule.RoundOffset = drawElement(m.random, []int{0, -1, -1, -2, 1, -m.random.IntN(140), m.random.IntN(140), m.random.IntN(140)})
	}
	setLoad := func() {
		rule.PaddingBytes = drawElement(m.random, []int{0, 0, 0, 1 << 13, 1 << 15, 1 << 17, block.MaxPayloadBytes})
		rule.ForgedBatchCount = drawElement(m.random, []int{0, 0, 0, 0, 2, 128})
	}
	editSetters := []func(){
		setSalt,
		func() {
			rule.Endorsees = drawElement(m.random, []replicaset.Set{0, allReplicas, allReplicas, m.drawSubset(honest, 1+m.random.IntN(8))})
		},
		func() { rule.EndorsementInterval = m.drawMilliseconds(0, 0, 0, 100, 500, 2000) },
		func() { rule.KeepsIncarnation = drawRarely() },
		func() { rule.OmittedParents = m.drawSubset(honest, drawElement(m.random, []int{0, 1, 4})) },
		func() { rule.ReferencesForgery = m.random.IntN(2) == 0 },
		func() {
			rule.FalseParentDepth = drawElement(m.random, []uint64{0, 0, 0, 0, 0, 2, m.random.Uint64N(140)})
		},
		func() { rule.FalsifiesClocks = drawRarely() },
		func() {
			rule.PaddingBytes = drawElement(m.random, []int{0, 0, 0, 0, 0, 0, 1, 1 << 13, 1 << 15, 300 << 10, block.MaxPayloadBytes - 1<<15})
		},
		func() { rule.ForgedBatchCount = drawElement(m.random, []int{0, 0, 0, 0, 0, 0, 0, 2, 60, 128}) },
	}
	return append(map[attackAction][]func(){
		actionDrop:    {setKinds},
		actionIgnore:  {setKinds},
		actionDelay:   {setKinds, setDelay, setDelay},
		actionHold:    {setKinds, setDelay, setDelay},
		actionFetch:   {setRoundOffset},
		actionLoad:    {setLoad, setLoad},
		actionReplay:  {setKinds, setDelay, setCount},
		actionFalsify: {setKinds, setSalt},
		actionAlter:   editSetters,
		actionForge:   append([]func(){setDelay, setCount, setRoundOffset}, editSetters...),
	}[rule.Action],
		func() {
			rule.Senders = m.drawSubset(m.plan.Byzantine, drawElement(m.random, []int{1, 1, 2, 3, 4, 4, 4}))
		},
		func() {
			rule.Receivers = m.drawSubset(honest, drawElement(m.random, []int{1, 4, 4, 4, 5, 5, 8, 9, 9, m.random.IntN(9)})) |
				m.drawSubset(m.plan.Byzantine, 4*m.random.IntN(2))
		},
		func() { rule.Start = m.drawMilliseconds(0, 0, 0, 0, 1000, 3000, time.Duration(m.random.IntN(10_000))) },
		func() { rule.Duration = m.drawMilliseconds(100, 2500, 60_000, 60_000, 60_000, 60_000) },
		func() {
			rule.RoundPeriod = drawElement(m.random, []uint64{1, 1, 1, 1, 2, 3, 4, productionReplicaCount})
		},
	)
}

// drawSubset returns count random members of replicas, or all of them if there are fewer.
func (m *mutator) drawSubset(replicas replicaset.Set, count int) replicaset.Set {
	for replicas.Count() > count {
		replicas.Remove(m.random.IntN(productionReplicaCount))
	}
	return replicas
}

func (m *mutator) drawMilliseconds(choices ...time.Duration) time.Duration {
	return drawElement(m.random, choices) * time.Millisecond
}

func runAll(functions []func()) {
	for _, run := range functions {
		run()
	}
}
