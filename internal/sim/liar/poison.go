package liar

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// Poison is a family of strategies against calibration. On a claim that none of its fields
// selects, the liars sign the reference answer, so that their honest siblings look worse.
type Poison struct {
	// Colludes joins a wrong answer whenever that commits it.
	Colludes bool
	// Frames arranges the votes so that honest dissenters appear to block the commit.
	Frames bool
	// Targets, unless it is empty, limits Frames to the dissent of these replicas. Each liar then blocks less often than they do.
	Targets replicaset.Set
	// Withholds signs abstentions whenever the honest replicas alone miss the threshold.
	Withholds bool
	// CopiesDissent makes one liar copy any honest dissent, which turns it into a contest.
	CopiesDissent bool
	// VerdictBlockRate and FormBlockRate are the shares of claims on which two liars contest the
	// verdict, or only the codes, while the other liars abstain.
	VerdictBlockRate, FormBlockRate float64
	// NoiseRate is the share of claims on which the liars of one family diverge without blocking,
	// which raises the baseline of a family where they are the majority.
	NoiseRate float64
}

// DefaultPoison is the scenario behavior "poison". Its rates are just below those that make a
// liar a frequent blocker at the highest tolerance.
var DefaultPoison = Poison{Withholds: true, VerdictBlockRate: 0.017, FormBlockRate: 0.12, NoiseRate: 0.3}

// Apply implements Strategy.
func (p Poison) Apply(s *Observation) {
	s.Timing = AfterHonestAnswers
	if p.Colludes && s.tryWrongCommit() {
		return
	}
	digest := s.Facts.ComputeDigest()
	random := rand.New(rand.NewPCG(binary.BigEndian.Uint64(digest[:]), 0))
	sample := random.Float64()
	threshold := decision.ComputeThreshold(s.Families)
	formSupporters := s.findAgreeing()
	verdictSupporters := s.findHonest(func(form *claim.Form) bool { return form.Verdict == s.Reference.Verdict })
	var targets replicaset.Set
	if p.Frames {
		targets = s.findAnswering() & cmp.Or(p.Targets, s.findAnswering())
	}

	s.assignForm(s.Liars, claim.Form{})
	switch {
	case targets&^verdictSupporters != 0:
		s.frameDissenters(targets, verdictSupporters, s.buildOppositeForm(s.Reference), random)
	case targets&^formSupporters != 0:
		s.frameDissenters(targets, formSupporters, replaceCodes(s.Reference), random)
	case p.CopiesDissent && formSupporters != verdictSupporters:
		s.copyDissent(drawReplica(verdictSupporters&^formSupporters, random), random)
	case p.CopiesDissent && verdictSupporters != s.findAnswering():
		s.copyDissent(drawReplica(s.findAnswering()&^verdictSupporters, random), random)
	case p.Withholds && verdictSupporters.Count() < threshold:
	case sample < p.VerdictBlockRate:
		s.assignForm(s.drawContestingPair(random), s.buildOppositeForm(s.Reference))
	case p.Withholds && formSupporters.Count() < threshold:
	case sample < p.VerdictBlockRate+p.FormBlockRate:
		s.assignForm(s.drawContestingPair(random), replaceCodes(s.Reference))
	case sample < p.VerdictBlockRate+p.FormBlockRate+p.NoiseRate:
		s.assignForm(s.Liars, s.Reference)
		s.assignForm(s.Liars&s.findFamily(drawReplica(s.Liars, random)), replaceCodes(s.Reference))
	default:
		s.assignForm(s.Liars, s.Reference)
	}
}

func (s *Observation) copyDissent(dissenter int, random *rand.Rand) {
	if others := s.Liars &^ s.findFamily(dissenter); others != 0 {
		s.Forms[drawReplica(others, random)] = s.Forms[dissenter]
	}
}

// frameDissenters completes the dissent to two families and the supporters to exactly t.
func (s *Observation) frameDissenters(targets, supporters replicaset.Set, dissent claim.Form, random *rand.Rand) {
	available, dissenters := s.Liars, targets&^supporters
	victim := drawReplica(dissenters, random)
	if others := s.Liars &^ s.findFamily(victim); others != 0 {
		accomplice := drawReplica(others, random)
		s.Forms[accomplice] = dissent
		if s.Forms[victim].Verdict == dissent.Verdict {
			s.Forms[accomplice] = s.Forms[victim]
		}
		available.Remove(accomplice)
	}
	for replica := range available.All() {
		if supporters.Count() < decision.ComputeThreshold(s.Families) {
			s.Forms[replica], supporters = s.Reference, supporters.With(replica)
		}
	}
}

// drawContestingPair returns two liars of different families, or one if there are no such two.
func (s *Observation) drawContestingPair(random *rand.Rand) replicaset.Set {
	first := drawReplica(s.Liars, random)
	pair := replicaset.Set(0).With(first)
	if others := s.Liars &^ s.findFamily(first); others != 0 {
		pair = pair.With(drawReplica(others, random))
	}
	return pair
}

func (s *Observation) findFamily(replica int) replicaset.Set {
	return s.Families[slices.IndexFunc(s.Families, func(members replicaset.Set) bool { return members.Contains(replica) })]
}

func drawReplica(replicas replicaset.Set, random *rand.Rand) int {
	return slices.Collect(replicas.All())[random.IntN(replicas.Count())]
}
