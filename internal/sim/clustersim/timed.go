package clustersim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// The committee and the load of a timed run are those of production.
const (
	productionReplicaCount = 13
	peakClaimInterval      = 90 * time.Millisecond
	maxModelLatency        = 8 * time.Second
)

// The bounds that hold on a timely network, whatever f Byzantine replicas do.
const (
	// waitLimit applies if a quorum of honest models replies within maxModelLatency.
	waitLimit           = 12 * time.Second
	unansweredWaitLimit = 30 * time.Second
	pauseLimit          = 2 * time.Second
	// catchUpLimit is how long a replica may lag after a pause of a few seconds.
	catchUpLimit = 4 * time.Second
	// A network that is slower than maxLocalDelay spans sites.
	maxLocalDelay = 10 * time.Millisecond
)

const pollInterval = 10 * time.Millisecond

// timedRun is a simulation with the production parameters, the bandwidth and CPU model, and a
// timely network. It submits claims without regard to earlier ones, and measures them.
type timedRun struct {
	*simulation
	byzantine replicaset.Set
	// impaired holds the honest replicas to which a script applies a fault. Their ballots may be late.
	impaired replicaset.Set
	claims   []*timedClaim
	// hasByzantineEntry is attackPlan.HasByzantineEntry.
	hasByzantineEntry bool
	// lastCommits holds, by replica index, the last commit and the time since which the replica has
	// been waiting for the next one.
	lastCommits [productionReplicaCount]timedCommit
	maxPause    time.Duration
	// everSlow holds the replicas that an honest ledger has treated as slow.
	everSlow replicaset.Set
}

type timedCommit struct {
	index uint64
	time  time.Duration
}

type timedClaim struct {
	*submission
	submitTime time.Duration
	// admissionDelay and wait grow until the claim is admitted and certified, respectively.
	admissionDelay, wait time.Duration
}

// measurement summarizes a timed run.
type measurement struct {
	// MaxWait is the longest time from a submission to its certificate, among the claims on which a quorum
	// of honest replicas replies within maxModelLatency. MaxUnansweredWait covers the other claims.
	MaxWait, MaxUnansweredWait time.Duration
	IsMultiSite                bool
	// MaxAdmissionDelay is the longest time that an honest replica took to have a claim ordered.
	MaxAdmissionDelay time.Duration
	// MaxAdmissionSpread is the longest time between the admissions of one claim at two honest replicas.
	MaxAdmissionSpread time.Duration
	// OwedCount and WaitingCount are the numbers of commits that have taken effect, and that await ballots, at the end of the run.
	OwedCount, WaitingCount int
	// DisputedCommitCount is the number of commits that honest models dispute. Their release would violate CheckPayment.
	DisputedCommitCount int
	// WaitingDefect describes a commit that waits although it should not, livenessTimeout after the last decision.
	WaitingDefect string
	// FalselySlow holds the replicas that became slow although they are honest and always answer within the window.
	FalselySlow replicaset.Set
	// MaxPause is the longest time for which an honest replica executed no commit while a claim
	// waited to be ordered.
	MaxPause time.Duration
	// MaxSentBytes and MaxCPUTime are those of the busiest honest replica.
	MaxSentBytes int
	MaxCPUTime   time.Duration
	// MaxStepTime is the longest Advance of an honest replica.
	MaxStepTime    time.Duration
	ExclusionCount int
	// RelayedForgeryCount is the number of times that an honest replica has served a Byzantine block.
	RelayedForgeryCount int
	Duration            time.Duration
	Outcomes            map[claim.Outcome]int
	// Mismatches describes the decisions that differ from the oracle's.
	Mismatches []string
}

// runTimed starts a committee, runs script once every replica is ready, and waits for the claims
// that script has submitted. Runs that overlap must have different seeds.
func runTimed(options Options, maxNetworkDelay time.Duration, byzantine replicaset.Set, script func(*timedRun)) (result measurement, err error) {
	s := newSimulation(options, rand.New(rand.NewPCG(options.Seed, 1)), buildProductionParameters(maxNetworkDelay))
	defer s.meterSignatures()()
	s.isHealed = true
	for index := range byzantine.All() {
		s.machines[index].adversary = &adversary{}
	}
	r := &timedRun{simulation: s, byzantine: byzantine}
	err = s.runScript(func() {
		if !s.runUntil(func() bool { return len(s.listMachines(isReady)) == len(s.machines) }, pollInterval, livenessTimeout) {
			s.failCheck(CheckLiveness, "the committee does not start\n%s", s.describeMachines())
		}
		r.pollProgress()
		r.pollSlowReplicas()
		script(r)
		s.runUntil(r.isEveryClaimCertified, 10*pollInterval, unansweredWaitLimit+time.Second)
		s.runUntil(func() bool { return r.findRunningVoterDefect() == "" }, 10*pollInterval, livenessTimeout)
		result = r.measureRun()
	})
	return result, err
}

func (r *timedRun) findRunningVoterDefect() string {
	return r.findWaitingDefect(r.listMachines(func(m *machine) bool { return isHonestMember(m) && isRunning(m) }))
}

func (r *timedRun) isEveryClaimCertified() bool {
	for _, c := range r.claims {
		if !c.isCertified {
			return false
		}
	}
	return true
}

func (r *timedRun) pollProgress() {
	isOrderingDue := false
	for _, c := range r.claims {
		if !c.isCertified {
			c.wait = r.now - c.submitTime
		}
		if !c.isOrdered {
			c.admissionDelay, isOrderingDue = r.now-c.submitTime, true
		}
	}
	for _, m := range r.listMachines(isHonestMember) {
		last := &r.lastCommits[m.index]
		if !isRunning(m) || r.impaired.Contains(m.index) {
			last.time = r.now
		} else if index := m.process.observed.commitIndex; !isOrderingDue || index != last.index {
			*last = timedCommit{index, r.now}
		}
		r.maxPause = max(r.maxPause, r.now-last.time)
	}
	r.scheduleAfter(pollInterval, r.pollProgress)
}

func (r *timedRun) pollSlowReplicas() {
	if index := slices.IndexFunc(r.machines, func(m *machine) bool { return isHonestMember(m) && isReady(m) }); index >= 0 {
		for _, status := range r.machines[index].process.GetStatus().Replicas {
			if status.Slow {
				r.everSlow.Add(status.Index)
			}
		}
	}
	r.scheduleAfter(25*pollInterval, r.pollSlowReplicas)
}

// submitClaim gives a new claim to the next honest replica that is ready. getReplies returns the
// ballots of the replica at each index.
func (r *timedRun) submitClaim(getReplies func(index int) ballotReplies) {
	h := &history{originalID: fmt.Sprintf("timed-%d", len(r.claims))}
	added := r.addSubmission(h, h.originalID, 1)
	for index := range added.replies {
		added.replies[index] = getReplies(index)
	}
	entries := r.listMachines(func(m *machine) bool { return isHonestMember(m) && isReady(m) && !r.impaired.Contains(m.index) })
	if len(entries) == 0 {
		r.failCheck(CheckLiveness, "no honest replica is ready\n%s", r.describeMachines())
	}
	entry := entries[len(r.claims)%len(entries)]
	if err := entry.process.Submit(r.signBatch(added, nil).item); err != nil {
		r.failCheck(CheckLiveness, "%v refuses %s: %v", entry, h.originalID, err)
	}
	r.notifyInput(entry.process)
	r.claims = append(r.claims, &timedClaim{submission: added, submitTime: r.now})
	if r.hasByzantineEntry {
		r.submitCompanion(added)
	}
}

// submitCompanion gives a Byzantine replica a claim with the ballots of original. The oracle checks its
// decision, if it gets one.
func (r *timedRun) submitCompanion(original *submission) {
	h := &history{originalID: original.claim.ID + "-companion"}
	added := r.addSubmission(h, h.originalID, 1)
	added.replies = original.replies
	entry := r.machines[slices.Collect(r.byzantine.All())[len(r.claims)%r.byzantine.Count()]].process
	// An excluded replica refuses the claim.
	_ = entry.Submit(r.signBatch(added, nil).item)
	r.notifyInput(entry)
}

// runLoad submits one claim in each interval of duration.
func (r *timedRun) runLoad(interval, duration time.Duration, getReplies func(index int) ballotReplies) {
	for range duration / interval {
		r.submitClaim(getReplies)
		r.runFor(interval)
	}
}

// pauseReplicas stops the processes of replicas for duration. Their peers notice after maxDetectionDelay.
func (r *timedRun) pauseReplicas(replicas replicaset.Set, duration time.Duration) {
	for index := range replicas.All() {
		p := r.machines[index].process
		p.resumeTime = r.now + duration
		r.scheduleAfter(min(maxDetectionDelay, duration), func() {
			p.hasTimedOut = true
			r.scheduleConnectionUpdate(0)
		})
		r.scheduleAfter(duration, func() {
			p.hasTimedOut = false
			r.scheduleConnectionUpdate(0)
		})
	}
}

func (r *timedRun) measureRun() measurement {
	result := measurement{
		MaxPause: r.maxPause, Duration: r.now, ExclusionCount: r.report.Counts[CoverageExclusion],
		RelayedForgeryCount: r.report.Counts[CoverageRelayedByzantineBlock],
		Outcomes:            map[claim.Outcome]int{}, Mismatches: r.compareWithOracle(), WaitingDefect: r.findRunningVoterDefect(),
	}
	result.IsMultiSite = slices.ContainsFunc(r.machines, func(m *machine) bool { return r.parameters.maxNetworkDelay+m.siteDelay > maxLocalDelay })
	result.FalselySlow = r.everSlow &^ r.byzantine &^ r.impaired
	for _, c := range r.claims {
		result.MaxAdmissionDelay = max(result.MaxAdmissionDelay, c.admissionDelay)
		for index := range (allReplicas &^ r.byzantine &^ r.impaired).All() {
			result.MaxAdmissionSpread = max(result.MaxAdmissionSpread, c.requestTimes[index][0]-c.submitTime-c.admissionDelay)
			if c.replies[index][0].Latency > answerWindow {
				result.FalselySlow.Remove(index)
			}
		}
		if r.findTimelyVoters(c.submission).Count() < r.getQuorum() {
			result.MaxUnansweredWait = max(result.MaxUnansweredWait, c.wait)
		} else {
			result.MaxWait = max(result.MaxWait, c.wait)
		}
		if c.isOwed() {
			result.OwedCount++
		} else if c.isWaiting() {
			result.WaitingCount++
		}
		if c.decision != nil && c.decision.IsCommit() && r.spansFamilies(0, r.findHonestRivals(c.submission)) {
			result.DisputedCommitCount++
		}
		if c.isCertified {
			result.Outcomes[c.decision.Outcome]++
		}
	}
	for _, m := range r.listMachines(isHonestMember) {
		result.MaxSentBytes, result.MaxCPUTime = max(result.MaxSentBytes, m.egress.byteCount), max(result.MaxCPUTime, m.cpuTime)
		result.MaxStepTime = max(result.MaxStepTime, m.maxStepTime)
	}
	return result
}

// listCountingFailures describes each sign that an honest ballot has not counted.
func (m measurement) listCountingFailures() (failures []string) {
	if len(m.Mismatches) > 0 {
		failures = append(failures, fmt.Sprintf("%d decisions differ from the oracle, such as %s", len(m.Mismatches), m.Mismatches[0]))
	}
	if m.WaitingDefect != "" {
		failures = append(failures, m.WaitingDefect)
	}
	if m.FalselySlow != 0 {
		failures = append(failures, fmt.Sprintf("the timely replicas %b have become slow", m.FalselySlow))
	}
	return failures
}

// listFailures describes each bound that the run has exceeded.
func (m measurement) listFailures() []string {
	failures := m.listCountingFailures()
	if m.MaxWait > waitLimit {
		failures = append(failures, fmt.Sprintf("a claim waits for %v", m.MaxWait))
	}
	if m.MaxUnansweredWait > unansweredWaitLimit {
		failures = append(failures, fmt.Sprintf("a claim without a quorum of timely answers waits for %v", m.MaxUnansweredWait))
	}
	if m.MaxPause > pauseLimit {
		failures = append(failures, fmt.Sprintf("ordering pauses for %v", m.MaxPause))
	}
	return failures
}
