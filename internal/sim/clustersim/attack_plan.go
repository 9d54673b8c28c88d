package clustersim

import (
	"strings"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// attackPlan determines one timed run: a workload within the stated limits, and everything that
// the Byzantine replicas do. The search stores plans as JSON.
type attackPlan struct {
	Seed            uint64
	MaxNetworkDelay time.Duration
	// Each message to or from a replica of Distant takes DistantDelay longer.
	Distant      replicaset.Set
	DistantDelay time.Duration
	Byzantine    replicaset.Set
	// The honest replicas of Paused stop for PauseDuration once the attack has begun. The claims follow
	// after catchUpLimit, by when all bounds must hold again.
	Paused        replicaset.Set
	PauseDuration time.Duration

	// BurstCount claims arrive at once, and then claims arrive at the peak rate for LoadDuration.
	BurstCount   int
	LoadDuration time.Duration
	// NarrativeBytes is the size of each claim. With HasByzantineEntry, each claim has a companion that
	// enters through a Byzantine replica, whose budget thus grows. That replica may delay it at will.
	NarrativeBytes    int
	HasByzantineEntry bool
	// The honest models of Slow answer after SlowLatency, and the others after FastLatency.
	Slow                     replicaset.Set
	SlowLatency, FastLatency time.Duration
	// Profiles apply to the claims in rotation.
	Profiles []claimProfile

	Rules []attackRule
}

// claimProfile holds the ballots on one claim.
type claimProfile struct {
	// Denying and Abstaining are the honest replicas whose first ballots do not approve.
	Denying, Abstaining replicaset.Set
	// Repeating are the honest replicas whose second ballot equals their first. The others approve.
	Repeating replicaset.Set
	// Byzantine holds the ballots of the Byzantine replicas in index order.
	Byzantine [4]ballotReplies
}

// attackAction is what an attackRule does.
type attackAction string

const (
	// These actions change the messages of Kinds that Senders send to Receivers.
	actionDrop  attackAction = "drop"
	actionDelay attackAction = "delay"
	// actionHold releases the messages together, at each multiple of Delay.
	actionHold attackAction = "hold"
	// actionReplay sends Count more copies after Delay.
	actionReplay attackAction = "replay"
	// actionFalsify changes the fields that Salt selects.
	actionFalsify attackAction = "falsify"

	// actionIgnore discards the messages of Kinds that Receivers send to Senders.
	actionIgnore attackAction = "ignore"
	// actionAlter replaces the own blocks of Senders by versions with the rule's blockEdit.
	actionAlter attackAction = "alter"
	// actionForge makes each of Senders sign Count more blocks with the rule's blockEdit, RoundOffset
	// rounds from the current one, and send them to Receivers after Delay.
	actionForge attackAction = "forge"
	// actionFetch asks Receivers Count times for everything from RoundOffset on.
	actionFetch attackAction = "fetch"
	// actionLoad keeps the rounds at full speed with the items of the rule's blockEdit, as many as
	// the budget of Senders allows.
	actionLoad attackAction = "load"
)

// attackRule applies from Start for Duration, in every round that is a multiple of RoundPeriod.
type attackRule struct {
	Action             attackAction
	Senders, Receivers replicaset.Set
	// Kinds has one bit for each field number of wire.PeerMessage. Bit 0 selects the sender's own
	// blocks, and the bit of the block field selects the blocks that it relays.
	Kinds           uint64
	Start, Duration time.Duration
	RoundPeriod     uint64
	Delay           time.Duration
	Count           int
	RoundOffset     int
	Salt            uint64
	// Endorsees get the coalition's acknowledgements of the rule's blocks. Those of forged blocks are
	// released together, at each multiple of EndorsementInterval.
	Endorsees           replicaset.Set
	EndorsementInterval time.Duration
	blockEdit
}

// These are values of attackRule.Kinds.
const (
	kindOwnBlock = uint64(1)
	allKinds     = ^uint64(0)
)

// getKind returns the bit of attackRule.Kinds for a field of wire.PeerMessage.
func getKind(fieldName protoreflect.Name) uint64 {
	return 1 << (&wire.PeerMessage{}).ProtoReflect().Descriptor().Fields().ByName(fieldName).Number()
}

// blockEdit describes how a signed block differs from an honest one.
type blockEdit struct {
	// KeepsIncarnation makes a conflict evidence.
	KeepsIncarnation bool
	// OmittedParents are left out as long as a quorum of parents remains.
	OmittedParents replicaset.Set
	// ReferencesForgery adds the last block that an earlier rule has signed as a parent.
	ReferencesForgery bool
	// FalseParentDepth, unless 0, adds the slots of all Byzantine replicas that many rounds back as
	// parents, whether or not they have blocks.
	FalseParentDepth uint64
	// FalsifiesClocks changes the watermark and the fields of the items other than votes. With an even
	// Salt, the report says that every timer has run out and that OmittedParents are unreachable.
	FalsifiesClocks bool
	// These add items that cost bandwidth, signature checks and checks of evidence.
	PaddingBytes, ForgedBatchCount, FalseAccusationCount int
}

// runPlan returns a *Violation if the run fails a check of the simulation.
func runPlan(plan attackPlan, options Options) (measurement, error) {
	options.Seed = plan.Seed
	return runTimed(options, plan.MaxNetworkDelay, plan.Byzantine, func(r *timedRun) {
		for index := range plan.Distant.All() {
			r.machines[index].siteDelay = plan.DistantDelay
		}
		startAttack(newCoalition(r), plan.Rules)
		if plan.Paused != 0 {
			r.pauseReplicas(plan.Paused, plan.PauseDuration)
			r.runFor(plan.PauseDuration + catchUpLimit)
		}
		r.client.narrative, r.hasByzantineEntry = strings.Repeat("x", plan.NarrativeBytes), plan.HasByzantineEntry
		getReplies := func(index int) ballotReplies { return plan.getReplies(len(r.claims), index) }
		for range plan.BurstCount {
			r.submitClaim(getReplies)
		}
		r.runLoad(peakClaimInterval, plan.LoadDuration, getReplies)
	})
}

func (p attackPlan) getReplies(claimIndex, replica int) ballotReplies {
	profile := p.Profiles[claimIndex%len(p.Profiles)]
	if p.Byzantine.Contains(replica) {
		return profile.Byzantine[(p.Byzantine & (1<<replica - 1)).Count()]
	}
	approval := modelReply{claim.Approve, p.FastLatency}
	if p.Slow.Contains(replica) {
		approval.Latency = p.SlowLatency
	}
	replies := ballotReplies{approval, approval}
	if profile.Denying.Contains(replica) {
		replies[0].Verdict = claim.Deny
	} else if profile.Abstaining.Contains(replica) {
		replies[0].Verdict = claim.NoVerdict
	}
	if profile.Repeating.Contains(replica) {
		replies[1] = replies[0]
	}
	return replies
}
