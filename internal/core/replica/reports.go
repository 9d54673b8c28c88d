package replica

import (
	"math"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

const (
	// unreachableTimeout is twice the longest interval between two messages of a running peer.
	unreachableTimeout = 2 * time.Second
	// windowMargin is the time after the answer window in which a vote is dispersed and ordered.
	windowMargin = time.Second
	noDeadline   = time.Duration(math.MaxInt64)
)

// HostState is what the replica reports, or needs for its timers, and only its host knows.
type HostState struct {
	// WallClock may be zero. The replica then does not contribute to the time of records.
	WallClock       time.Time
	SoftwareVersion string
	// IsDispersalStalled and IsModelBacklogged stop the timers, because votes cannot be made in time.
	IsDispersalStalled, IsModelBacklogged bool
	IsModelUnavailable                    bool
}

// votingState holds the replica's own ballots and the timers behind its reports. Its zero value is
// ready for use.
type votingState struct {
	host HostState

	// ballots has an entry for each open subject on which this incarnation has requested or signed a ballot.
	ballots map[claim.Digest]*ownBallots
	// unanswered holds the requests for first ballots in admission order, from the oldest unanswered one.
	unanswered   []*ownBallots
	answerDelays delayTracker

	clock                                 votingClock
	revoteTimer, windowTimer, expiryTimer watermarkTimer
	// silences holds the time on the voting clock since the last message of each peer.
	silences [cluster.MaxReplicaCount]time.Duration
	// nextDeadline is the time on the voting clock at which the next timer runs out.
	nextDeadline time.Duration
	// observed is current as of the last Advance, and reported is what the last block said.
	observed, reported observations
}

// observations is the part of a report whose change can affect a decision or the status.
type observations struct {
	revoteWatermark, windowWatermark, expiryWatermark uint64
	health                                            health
}

type health struct {
	unreachable, absent                        replicaset.Set
	isModelUnavailable, isCertificationStalled bool
}

// SetHostState sets the state that the next Advance uses.
func (r *Replica) SetHostState(state HostState) { r.voting.host = state }

// advanceTimers runs at the start of each Advance.
func (r *Replica) advanceTimers() {
	v := &r.voting
	step := v.clock.advanceTo(r.now, r.ready && r.isOrderingLive() && !v.host.IsDispersalStalled && !v.host.IsModelBacklogged)
	v.advanceWatermarks(r.config.Expiry)
	v.advanceSilences(step, r.ledger.GetPolicy().GetAnswerWindow(), r.ledger.GetMembership().GetSize(), r.getSilenceDuration)
	v.observed.health.isModelUnavailable = v.host.IsModelUnavailable
	v.observed.health.isCertificationStalled = r.certificationProgress.isStalled
}

func (v *votingState) addAdmissions(admissionCount uint64, window time.Duration) {
	for _, timer := range []*watermarkTimer{&v.revoteTimer, &v.windowTimer, &v.expiryTimer} {
		timer.addMark(admissionMark{admissionCount: admissionCount, admittedAt: v.clock.elapsed, window: window})
	}
}

// advanceWatermarks starts every answer window again after an interruption. The replica detects an
// interruption late, and its peers may recover from it later still.
func (v *votingState) advanceWatermarks(expiry time.Duration) {
	unansweredIndex := v.findOldestUnansweredIndex()
	v.nextDeadline = min(
		v.revoteTimer.passMarks(v.clock.elapsed, func(mark admissionMark) time.Duration {
			return mark.admittedAt + v.answerDelays.lengthenWindow(mark.window)/2
		}),
		v.windowTimer.passMarks(v.clock.elapsed, func(mark admissionMark) time.Duration {
			// A replica whose own model is still working has no reason to expect answers of the others.
			if mark.admissionCount > unansweredIndex {
				return noDeadline
			}
			return max(mark.admittedAt, v.clock.resumedAt) + v.answerDelays.lengthenWindow(mark.window) + windowMargin
		}),
		v.expiryTimer.passMarks(v.clock.elapsed, func(mark admissionMark) time.Duration { return mark.admittedAt + expiry }),
	)
	v.observed.revoteWatermark, v.observed.windowWatermark, v.observed.expiryWatermark =
		v.revoteTimer.watermark, v.windowTimer.watermark, v.expiryTimer.watermark
}

// advanceSilences adds step to the silence of each peer that has sent nothing meanwhile.
func (v *votingState) advanceSilences(step, window time.Duration, replicaCount int, getSilenceDuration func(peer int) time.Duration) {
	var current health
	for peer := range replicaCount {
		silence := min(v.silences[peer]+step, getSilenceDuration(peer))
		switch {
		case silence >= unreachableTimeout+window:
			current.absent.Add(peer)
			current.unreachable.Add(peer)
		case !v.clock.isRunning:
			// The interruption may be the cause of this silence.
			silence = 0
		case silence >= unreachableTimeout:
			current.unreachable.Add(peer)
		default:
			v.nextDeadline = min(v.nextDeadline, v.clock.elapsed+unreachableTimeout-silence)
		}
		v.silences[peer] = silence
	}
	v.observed.health = current
}

// getReportDeadline returns the host's time at which the next timer runs out.
func (r *Replica) getReportDeadline() time.Duration {
	v := &r.voting
	if !v.clock.isRunning || v.nextDeadline == noDeadline || r.ledger.GetUndecidedCount() == 0 {
		return noDeadline
	}
	return r.now + v.nextDeadline - v.clock.elapsed
}

// isReportUrgent reports whether the next report must not wait for the heartbeat of an idle committee.
func (r *Replica) isReportUrgent() bool {
	observed, reported := &r.voting.observed, &r.voting.reported
	undecidedIndex := r.ledger.GetFirstUndecidedIndex()
	openIndex, hasOpenTally := r.ledger.GetOldestOpenIndex()
	return observed.health != reported.health ||
		observed.revoteWatermark > max(reported.revoteWatermark, undecidedIndex) ||
		observed.windowWatermark > max(reported.windowWatermark, undecidedIndex) ||
		hasOpenTally && observed.expiryWatermark > max(reported.expiryWatermark, openIndex)
}

// buildReport returns the last item of the next block, and the expiry watermark for its header.
func (r *Replica) buildReport(areAllVotesIncluded bool) (item []byte, expiryWatermark uint64) {
	v := &r.voting
	// Finished votes must precede the watermark that ends their window.
	if areAllVotesIncluded {
		v.reported = v.observed
	}
	v.reported.health = v.observed.health
	report := &wire.Report{
		WindowWatermark: v.reported.windowWatermark, RevoteWatermark: v.reported.revoteWatermark,
		UnreachableMask: uint64(v.reported.health.unreachable), AbsentMask: uint64(v.reported.health.absent),
		ModelUnavailable: v.reported.health.isModelUnavailable, CertificationStalled: v.reported.health.isCertificationStalled,
		MaxRulesVersion: rules.LatestVersion,
		SoftwareVersion: v.host.SoftwareVersion[:min(len(v.host.SoftwareVersion), ledger.MaxSoftwareVersionBytes)],
	}
	if !v.host.WallClock.IsZero() {
		report.UnixMilliseconds = v.host.WallClock.UnixMilli()
	}
	return wire.Encode(&wire.Item{Kind: &wire.Item_Report{Report: report}}), v.reported.expiryWatermark
}

// GetStatus returns the ledger's status. While ordering has stalled no report reaches the ledger, so
// the replica then adds the peers that it does not hear itself.
func (r *Replica) GetStatus() record.Status {
	status := r.ledger.GetStatus()
	if r.isOrderingLive() {
		return status
	}
	for peer := range status.Replicas {
		if r.getSilenceDuration(peer) >= unreachableTimeout {
			status.Replicas[peer].Responsive = false
		}
	}
	status.FaultBudget = record.NewFaultBudget(status.Replicas)
	return status
}
