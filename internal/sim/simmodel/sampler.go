// Package simmodel simulates language models that answer claims: correlated
// divergence within a family, temperature, latency, and raw text that varies as
// real output does. Every draw that affects meaning is a pure function of the
// scenario's seed, so separate processes agree without communicating.
package simmodel

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/sim/scenario"
)

// Clock returns the time since the start of the load.
type Clock func() time.Duration

// Labels of the independent random streams.
const (
	labelJitter = iota
	labelReference
	labelAttempt
	labelShared
	labelFamily
	labelReplica
	labelLatency
	labelClaim
	labelCall
	labelErrorPersistence
	labelLatencyPersistence
	labelTrace
	labelDifficulty
	labelFamilyDifficulty
	labelClaimLatency
	labelWrongAnswer
)

// Answer is the meaning of one replica's reply.
type Answer struct {
	// Form passes the default policy, or is zero if Malformed. Its ReasonCodes
	// slice is shared and must not be modified.
	Form claim.Form
	// Malformed marks a reply that becomes an abstention, including an outage.
	Malformed bool
	// Divergent marks a Form that differs in meaning from the reference answer.
	Divergent     bool
	PromptVersion string
}

// Sampler is the answer model of one scenario. It is immutable and safe for concurrent use.
type Sampler struct {
	seed             stream
	sharedDivergence float64
	rationaleBytes   int
	omitsUsage       bool
	familyCount      int
	callSettings     model.CallSettings
	replicas         []replicaModel
	difficulty       difficulty
	// trace is nil unless the scenario replays one. It then accounts for tracedDivergence of each family's divergence.
	trace            *trace
	tracedDivergence float64
}

type replicaModel struct {
	family, firstFamilyReplica int
	temperature                float64
	// familyTemperatures holds the temperatures of the family in descending order.
	familyTemperatures []float64
	timeline           timeline
}

// NewSampler returns the answer model of s, including its set_family events.
func NewSampler(s *scenario.Scenario) *Sampler {
	sampler := &Sampler{
		seed:             stream(0).deriveStream(s.Seed),
		sharedDivergence: s.Models.SharedDivergence,
		rationaleBytes:   s.Models.RationaleBytes,
		omitsUsage:       s.Models.OmitsUsage,
		familyCount:      len(s.Models.Families),
		callSettings:     s.Models.Settings,
		difficulty:       difficulty(s.Models.Difficulty),
		trace:            newTrace(s.Models.TraceLines),
	}
	if sampler.trace != nil {
		sampler.tracedDivergence = s.Models.Defaults.Divergence
	}
	for familyIndex, family := range s.Models.Families {
		temperatures := slices.Sorted(slices.Values(family.Temperatures))
		slices.Reverse(temperatures)
		for member, temperature := range family.Temperatures {
			sampler.replicas = append(sampler.replicas, replicaModel{
				family: familyIndex, firstFamilyReplica: len(sampler.replicas) - member, temperature: temperature, familyTemperatures: temperatures,
				timeline: newTimeline(s, &family, member),
			})
		}
	}
	return sampler
}

// WithReplica returns the sampler of s after a membership change has added or changed the replica at index.
// A family that s lacks has the default profile, and draws of its own.
func (w *Sampler) WithReplica(s *scenario.Scenario, index int, replica scenario.Replica) *Sampler {
	family := scenario.Family{Name: replica.Family}
	familyIndex := slices.IndexFunc(s.Models.Families, func(known scenario.Family) bool { return known.Name == replica.Family })
	if familyIndex >= 0 {
		family = s.Models.Families[familyIndex]
	} else {
		familyIndex = w.familyCount + int(crc32.ChecksumIEEE([]byte(replica.Family))>>16)
	}
	family.Temperatures = []float64{replica.Temperature}
	changed := *w
	changed.replicas = make([]replicaModel, max(len(w.replicas), index+1))
	copy(changed.replicas, w.replicas)
	changed.replicas[index] = replicaModel{
		family: familyIndex, firstFamilyReplica: index, temperature: replica.Temperature, familyTemperatures: family.Temperatures,
		timeline: newTimeline(s, &family, 0),
	}
	return &changed
}

// deriveClaimStream returns the root of all draws about a claim. It ignores the attempt.
func (w *Sampler) deriveClaimStream(facts *claim.Facts) stream {
	return w.seed.deriveFromText(facts.ID).deriveStream(uint64(facts.ClaimedCents)).deriveStream(binary.BigEndian.Uint64(facts.NarrativeDigest[:]))
}

// deriveIndexed returns the stream of the family, replica or attempt with the given index.
func (s stream) deriveIndexed(label uint64, index int) stream {
	return s.deriveStream(label<<32 | uint64(index))
}

// GetReference returns the correct answer, which is the same for every attempt.
// Its ReasonCodes slice is shared and must not be modified.
func (w *Sampler) GetReference(facts *claim.Facts) claim.Form {
	return drawReference(w.deriveClaimStream(facts).deriveStream(labelReference), facts).toForm()
}

// deriveCallStream returns the root of the draws that are made again for each call.
func deriveCallStream(claimStream stream, attempt, callIndex int) stream {
	attemptStream := claimStream.deriveIndexed(labelAttempt, attempt)
	if callIndex == 0 {
		return attemptStream
	}
	return attemptStream.deriveIndexed(labelCall, callIndex)
}

// DrawAnswer returns the answer to the first call of replica at the time elapsed.
func (w *Sampler) DrawAnswer(facts *claim.Facts, replica int, elapsed time.Duration) Answer {
	return w.DrawCallAnswer(facts, replica, elapsed, 0)
}

// DrawCallAnswer returns the answer to one of the calls that replica makes for an attempt. The
// first call has callIndex 0, and any other callIndex is a hedge or a call for a second ballot.
func (w *Sampler) DrawCallAnswer(facts *claim.Facts, replica int, elapsed time.Duration, callIndex int) Answer {
	member := &w.replicas[replica]
	profile := member.timeline.getParameters(elapsed)
	claimStream := w.deriveClaimStream(facts)
	callStream := deriveCallStream(claimStream, facts.Attempt, callIndex)
	replicaStream := callStream.deriveIndexed(labelReplica, replica)
	answer := Answer{PromptVersion: profile.PromptVersion}
	answerNumber := w.difficulty.drawAnswer(claimStream, callStream, replica, member.family)
	if w.trace != nil {
		answerNumber, _ = w.trace.drawReply(claimStream, callStream, replica, member)
		profile.Divergence, profile.AmountJitter = max(0, profile.Divergence-w.tracedDivergence), 0
	}
	if replicaStream.drawBernoulli(profile.MalformedRate) || profile.isInOutage || answerNumber == scenario.MalformedAnswer {
		answer.Malformed = true
		return answer
	}

	// A persistent error repeats because the call reuses the draws of the claim's very first call.
	errorStream := callStream
	if random := callStream.deriveIndexed(labelErrorPersistence, member.family); random.drawBernoulli(profile.ErrorPersistence) {
		errorStream = deriveCallStream(claimStream, 1, 0)
	}
	sharedStream := errorStream.deriveStream(labelShared)
	familyStream := errorStream.deriveIndexed(labelFamily, member.family)
	independentRate := member.computeIndependentRate(profile.Divergence, profile.Correlation) * 2 / (2 + profile.FastErrorBias)
	if profile.FastErrorBias > 0 && drawLatencyScore(claimStream, callStream, replica, profile.LatencyPersistence) < 0 {
		independentRate *= 1 + profile.FastErrorBias
	}
	reference := drawReference(claimStream.deriveStream(labelReference), facts)
	var source stream
	switch {
	case sharedStream.drawBernoulli(w.sharedDivergence) && w.isInFamilyPair(&sharedStream, member.family):
		source = sharedStream
	case familyStream.drawBernoulli(profile.Divergence * profile.Correlation):
		source = familyStream
	case replicaStream.drawBernoulli(independentRate):
		source = replicaStream
	case answerNumber > 0:
		answer.Form, answer.Divergent = drawNumberedAnswer(claimStream.deriveStream(labelWrongAnswer), facts, reference, answerNumber).toForm(), true
		return answer
	default:
		answer.Form = addJitter(replicaStream.deriveStream(labelJitter), facts, reference, profile.AmountJitter*member.temperature).toForm()
		return answer
	}
	answer.Form, answer.Divergent = drawDivergent(source, facts, reference).toForm(), true
	return answer
}

// isInFamilyPair draws two distinct families and reports whether family is one of them.
func (w *Sampler) isInFamilyPair(random *stream, family int) bool {
	first := random.drawIndex(w.familyCount)
	second := (first + 1 + random.drawIndex(w.familyCount-1)) % w.familyCount
	return family == first || family == second
}

// computeIndependentRate returns the probability that m diverges, given that
// its family does not diverge together. The rate is proportional to the
// temperature, and scaled so that the family's mean divergence is divergence.
func (m *replicaModel) computeIndependentRate(divergence, correlation float64) float64 {
	correlatedRate := divergence * correlation
	expectedCount := (divergence - correlatedRate) / (1 - correlatedRate) * float64(len(m.familyTemperatures))
	temperatureSum := 0.0
	for _, temperature := range m.familyTemperatures {
		temperatureSum += temperature
	}
	// A member whose rate would exceed 1 is capped, and the members with lower
	// temperatures divide the remainder.
	for index, temperature := range m.familyTemperatures {
		if temperature == 0 {
			return expectedCount / float64(len(m.familyTemperatures)-index)
		}
		if expectedCount*temperature <= temperatureSum {
			return expectedCount * m.temperature / temperatureSum
		}
		if temperature == m.temperature {
			break
		}
		expectedCount--
		temperatureSum -= temperature
	}
	return 1
}

// DrawLatency returns the duration of the first call that replica starts at the time elapsed.
func (w *Sampler) DrawLatency(facts *claim.Facts, replica int, elapsed time.Duration) time.Duration {
	return w.DrawCallLatency(facts, replica, elapsed, 0)
}

// DrawCallLatency returns the duration of the call that DrawCallAnswer answers.
func (w *Sampler) DrawCallLatency(facts *claim.Facts, replica int, elapsed time.Duration, callIndex int) time.Duration {
	profile := w.replicas[replica].timeline.getParameters(elapsed)
	latency := profile.Latency
	if latency.Median == 0 {
		return latency.Min
	}
	const normalP99 = 2.3263478740408408
	claimStream := w.deriveClaimStream(facts)
	callStream := deriveCallStream(claimStream, facts.Attempt, callIndex)
	score := w.difficulty.mixLatencyScore(claimStream, drawLatencyScore(claimStream, callStream, replica, profile.LatencyPersistence))
	if w.trace != nil {
		_, score = w.trace.drawReply(claimStream, callStream, replica, &w.replicas[replica])
	}
	sigma := math.Log(float64(latency.P99)/float64(latency.Median)) / normalP99
	nanoseconds := float64(latency.Median) * math.Exp(sigma*score)
	return time.Duration(min(max(nanoseconds, float64(latency.Min)), float64(latency.Max)))
}

// drawLatencyScore returns a standard normal variate. The share persistence of its variance depends
// only on the claim and the replica.
func drawLatencyScore(claimStream, callStream stream, replica int, persistence float64) float64 {
	fresh, persistent := callStream.deriveIndexed(labelLatency, replica), claimStream.deriveIndexed(labelLatencyPersistence, replica)
	return mixScores(fresh.drawNormal(), persistent.drawNormal(), persistence)
}
