package voting

import (
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/learning"
	"github.com/lorvane/quorate/internal/core/ledger"
)

// Config is fixed for the lifetime of a Participant.
type Config struct {
	Self int
	// Expiry is the time on the voting clock for which an attempt may wait for a quorum of answers.
	Expiry time.Duration
	// MaxAdmissionWait, if set, replaces defaultMaxAdmissionWait in a test.
	MaxAdmissionWait time.Duration
	// QueueItem adds an encoded vote to the items of the replica's next blocks.
	QueueItem func(item []byte)
	// WithdrawItem, if set, takes a slice that QueueItem has received, once the ledger would ignore that vote.
	WithdrawItem func(item []byte)
	// GetSilenceDuration returns the time since the last message of peer, or since the host's time 0. It is 0 for Self.
	GetSilenceDuration func(peer int) time.Duration
}

// HostState is what a report or a timer depends on, and only the process around the replica knows.
type HostState struct {
	// WallClock may be zero. The replica then does not contribute to the time of records.
	WallClock       time.Time
	SoftwareVersion string
	// IsDispersalStalled stops the timers, because votes cannot be made in time.
	IsDispersalStalled bool
	// IsBehind is true while the host does not expect to vote promptly on a newly admitted claim, because
	// undecided ballots queue behind its limits for longer than the answer window. It stops the timer of the expiry.
	IsBehind bool
	// IsModelHanging lets the expiry continue despite IsBehind, because the ballots wait in no queue that drains.
	IsModelHanging bool
	// IsModelUnavailable is true while the circuit breaker of the host's model endpoint is open.
	IsModelUnavailable bool
	// IsModelUntested is true until the model has answered a call. A learner then reports it as unavailable.
	IsModelUntested bool
	// HasArchive is true if the host answers Requests.MissingClaims.
	HasArchive bool
	// AvailableCapacity is nil if the host does not limit admissions. All hosts of a committee must then omit it.
	AvailableCapacity *AvailableCapacity
	// VerifiedPrefix is for the replica, and affects no ballot.
	VerifiedPrefix VerifiedPrefix
}

// State adds what the replica knows to the state of its host.
type State struct {
	HostState
	// CanOrder is true if an item that the replica queues now would be ordered without delay.
	CanOrder               bool
	IsCertificationStalled bool
	// IsFollowing is true while a learner executes the commits of the voters without a lag.
	IsFollowing bool
	// IsBackfilling is true while peers supply the missing entries of the audit log.
	IsBackfilling bool
	// IsReplaying is true while the replica executes old commits. It then requests no ballot, because it cannot tell which claims are
	// still undecided, and because the replies would take the processors from its catch-up while it can order no vote.
	IsReplaying bool
}

// Requests is the work that a Participant hands to the host's voter.
type Requests struct {
	// Attempts need one AddVote each.
	Attempts []*ledger.Attempt
	// Decided lists the subjects whose ballots are still owed at a lower priority, and Closed those that need no ballot.
	Decided, Closed []claim.Digest
	// Surplus lists the late ballots beyond the bound. The host releases each, but never during its call.
	Surplus []claim.Digest
	// MissingClaims lists the record indexes of the open commits whose claims the host should read from the archive.
	MissingClaims []uint64
}

// HostResults is what the host returns besides votes.
type HostResults struct {
	// Released lists the ballots that the host has dropped unanswered. The Participant requests them again later.
	Released []claim.Digest
	// Claims has an element for each of Requests.MissingClaims.
	Claims []ArchivedClaim
}

// ArchivedClaim has a nil Claim if the archive has not supplied it.
type ArchivedClaim struct {
	RecordIndex uint64
	Claim       *claim.Claim
}

// Participant holds one replica's own ballots and timers. It is not safe for concurrent use.
type Participant struct {
	config Config
	ledger Ledger
	state  State

	// ballots has an entry for each open tally or open commit on which this incarnation has requested or signed a ballot.
	ballots map[claim.Digest]*ownBallot
	late    lateBallots
	trials  learning.Scorer
	// awaitedSubjects holds the open tallies whose ballots cannot be requested until the audit log has their claims.
	// replayedSubjects holds those that were admitted while IsReplaying.
	awaitedSubjects, replayedSubjects []claim.Digest

	clock                    votingClock
	windowTimer, expiryTimer watermarkTimer
	// heldDuration is the total time for which a stall of dispersal or the limits of its model have held the replica's ballots.
	heldDuration time.Duration
	// silences holds the time on the voting clock since the last message of each voter. It starts at its promotion.
	silences [cluster.MaxReplicaCount]time.Duration
	// nextDeadline is the time on the voting clock at which the next timer runs out.
	nextDeadline time.Duration
	// observed is current as of the last AdvanceTimers, and reported is what the last block said.
	observed, reported observations
	capacity           capacityReporter
}

// NewParticipant returns a Participant that reads state and never changes it.
func NewParticipant(config Config, state Ledger) *Participant {
	return &Participant{
		config: config, ledger: state, ballots: map[claim.Digest]*ownBallot{}, late: lateBallots{subjects: map[uint64]claim.Digest{}},
	}
}
