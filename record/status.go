package record

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// Status is one node's report on its committee. It is not certified.
type Status struct {
	Committee   int    `json:"committee"`
	Epoch       uint32 `json:"epoch"`
	Simulated   bool   `json:"simulated"`
	CommitIndex uint64 `json:"commit_index"`
	LogSize     uint64 `json:"log_size"`
	// AdminSequence is the sequence number of the last admin command. Each log generation starts at a
	// higher number, and the first at 0.
	AdminSequence  uint64          `json:"admin_sequence"`
	UndecidedCount int             `json:"undecided_count"`
	PolicyDigest   claim.Digest    `json:"policy_digest"`
	Replicas       []ReplicaStatus `json:"replicas"`
	Families       []FamilyStatus  `json:"families"`
	FaultBudget    FaultBudget     `json:"fault_budget"`
	// Cautious is true while a rival answer of two families prevents a commit, as it always does from rules version 5.
	Cautious bool `json:"cautious"`
	// ExclusionRecords holds the log index of every exclusion record.
	ExclusionRecords []uint64            `json:"exclusion_records"`
	ClientKeys       []cluster.ClientKey `json:"client_keys"`
	Admins           cluster.Admins      `json:"admins"`
	// RevokedClientKeys can never be added again. It is empty before rules version 4, and lacks the keys that
	// were both added and revoked before that version.
	RevokedClientKeys []cluster.ClientKey `json:"revoked_client_keys,omitempty"`
	// RulesVersion is the version of the replicated rules that the next admission pins.
	RulesVersion uint32 `json:"rules_version"`
	// Time is the time that the next record would carry.
	Time time.Time `json:"time,omitzero"`
	// DecidedUntil is the admission time of the oldest undecided attempt, or Time if there is none. It is zero if that attempt records no timing.
	DecidedUntil time.Time `json:"decided_until,omitzero"`
	// RetentionHorizon is the time before which narratives, votes and rationales are dropped.
	RetentionHorizon time.Time `json:"retention_horizon,omitzero"`
	// Archives holds the URLs of the buckets. With any, a payment appears only once its record is in one of them.
	Archives []string `json:"archives,omitempty"`
	// DroppedArchives holds the last buckets that have left Archives under rules version 6 or later.
	DroppedArchives []DroppedArchive `json:"dropped_archives,omitempty"`
	// LegalHoldCount is the number of histories under a legal hold, and ErasedHistoryCount that of the erased ones.
	LegalHoldCount     int    `json:"legal_hold_count,omitzero"`
	ErasedHistoryCount uint64 `json:"erased_history_count,omitzero"`
	// ArchivedLogSize is the number of records that a quorum has found in a bucket. Payments end there. A client sets it, and no node.
	ArchivedLogSize *uint64 `json:"archived_log_size,omitzero"`
	// Waiting describes the commits that have the hold claim.AwaitingBallots and no finalization.
	Waiting CommitTotal `json:"waiting,omitzero"`
	// OrderingMilliseconds is the time for which the committee has ordered blocks under rules version 5 or later.
	OrderingMilliseconds int64 `json:"ordering_ms,omitzero"`
}

// DroppedArchive is a former bucket. It leads a restore to its successors once it has RecordCount records.
type DroppedArchive struct {
	URL         string `json:"url"`
	RecordCount uint64 `json:"record_count"`
}

// CommitTotal is a number of open commits, with the sum by which their payouts or suggested payouts would raise the totals owed.
type CommitTotal struct {
	Count int64 `json:"count"`
	Cents int64 `json:"cents"`
}

// FindPendingRulesVersion returns the highest rules version that every replica that is not excluded supports,
// or 0 if that version is active.
func (s *Status) FindPendingRulesVersion() uint32 {
	var versions []uint32
	for _, replica := range s.Replicas {
		if replica.Standing != Excluded && replica.IsVoter() {
			versions = append(versions, replica.MaxRulesVersion)
		}
	}
	if len(versions) == 0 || slices.Min(versions) <= s.RulesVersion {
		return 0
	}
	return slices.Min(versions)
}

// Standing is "active", "abstaining", "excluded" or "non_voting" in JSON.
type Standing = decision.ReplicaStatus

// The values of Standing.
const (
	Active     = decision.Active
	Abstaining = decision.Abstaining
	Excluded   = decision.Excluded
	NonVoting  = decision.NonVoting
)

// ReplicaStatus describes one replica.
type ReplicaStatus struct {
	Index       int      `json:"index"`
	Family      string   `json:"family"`
	Temperature float64  `json:"temperature"`
	Address     string   `json:"address"`
	VerifierKey string   `json:"verifier_key"`
	Standing    Standing `json:"standing"`
	// Role is absent for a voter. Any other replica has the status NonVoting.
	Role cluster.Role `json:"role,omitzero"`
	// Learner is set for a learner. ModelAvailable, MaxRulesVersion and the members on divergence are then its own report too.
	Learner *LearnerStatus `json:"learner,omitzero"`
	// Reason is the cause of a replica status other than Active.
	Reason string `json:"reason,omitzero"`
	// CorrelatedWith lists the replicas with which this one has blocked so many commits that their common
	// dissent is discounted.
	CorrelatedWith []int `json:"correlated_with,omitzero"`
	// FrequentBlocker is true if it has such partners because it blocks many commits itself. A liar also
	// becomes the partner of each honest replica whose occasional dissent it shares.
	FrequentBlocker bool `json:"frequent_blocker,omitzero"`
	// Responsive is false if the replica is excluded, or its recent blocks or votes are missing.
	Responsive bool `json:"responsive"`
	// Stalled is set by a client, if the certified log of the replica's node does not advance.
	Stalled bool `json:"stalled"`
	// ModelAvailable is false if the replica reports that its model cannot answer.
	ModelAvailable bool `json:"model_available"`
	// Slow is true while the replica is behind, so that decisions do not wait for it.
	Slow bool `json:"slow"`
	// Version is the software version that the replica reports, and MaxRulesVersion is the highest
	// rules version that it supports. Both are zero until its first report.
	Version         string `json:"version"`
	MaxRulesVersion uint32 `json:"max_rules_version"`
	// Divergence is the recent fraction of scored votes that differed from the other families.
	Divergence     float64 `json:"divergence"`
	ScoredCount    uint64  `json:"scored_count"`
	DivergentCount uint64  `json:"divergent_count"`
	PromptVersion  string  `json:"prompt_version"`
	// Waiver is claim.WaivedByAdmin or claim.WaivedWithDissent while the admin waives the replica.
	Waiver claim.WaiverCause `json:"waiver,omitzero"`
	// Awaited describes the waiting commits that lack its ballot, and Held the open commits that it contests.
	Awaited CommitTotal `json:"awaited,omitzero"`
	Held    CommitTotal `json:"held,omitzero"`
	// Abstained describes the open commits that its abstention holds.
	Abstained CommitTotal `json:"abstained,omitzero"`
	// ResolvedContestCount is the number of its contests that a person has resolved, and UpheldContestCount
	// the number of those in which that person took its side.
	ResolvedContestCount uint64 `json:"resolved_contest_count,omitzero"`
	UpheldContestCount   uint64 `json:"upheld_contest_count,omitzero"`
}

// IsVoter reports whether the replica counts toward n.
func (s *ReplicaStatus) IsVoter() bool { return s.Role == cluster.Voter }

// ListVoters returns the elements of Replicas that count toward n.
func (s *Status) ListVoters() []ReplicaStatus { return selectVoters(s.Replicas) }

func selectVoters(replicas []ReplicaStatus) []ReplicaStatus {
	return slices.DeleteFunc(slices.Clone(replicas), func(replica ReplicaStatus) bool { return !replica.IsVoter() })
}

// IsMarked reports whether calibration finds that the replica itself dissents on too many claims.
func (s *ReplicaStatus) IsMarked() bool { return s.Standing == Abstaining || s.FrequentBlocker }

// IsAwaited reports whether commits wait for ballots of the replica that are not waived.
func (s *ReplicaStatus) IsAwaited() bool {
	return s.Awaited.Count > 0 && s.IsVoter() && s.Waiver == "" && s.Standing != Excluded
}

// IsVoting reports whether the replica casts its ballots in time.
func (s *ReplicaStatus) IsVoting() bool {
	return s.Responsive && s.ModelAvailable && !s.Slow && !s.Stalled
}

// LearnerStatus describes a learner since the start of its process. It reports all but CaughtUp and LagRecords itself.
type LearnerStatus struct {
	// CaughtUp is true while it follows the rounds of the voters, which its promotion requires.
	CaughtUp bool `json:"caught_up"`
	// LagRecords is the number of certified records that it lacks.
	LagRecords      uint64 `json:"lag_records"`
	AnswerCount     uint32 `json:"answer_count"`
	AbstentionCount uint32 `json:"abstention_count"`
	// MissedCount is the number of attempts on which its model gave no reply in time.
	MissedCount uint32 `json:"missed_count"`
	// The latencies are from an admission to its reply, over the recent attempts.
	MedianLatencyMilliseconds uint32 `json:"median_latency_ms"`
	P99LatencyMilliseconds    uint32 `json:"p99_latency_ms"`
	// SharedErrorCounts holds, for each family of the voters, the divergent answers that a member of it has given too.
	// Once the learner votes, such a pair of two families contests a claim.
	SharedErrorCounts map[string]uint32 `json:"shared_error_counts"`
}

// FamilyStatus describes one model family.
type FamilyStatus struct {
	Name string `json:"name"`
	// Baseline is the fraction of divergent votes that is expected of a member.
	Baseline       float64  `json:"baseline"`
	PromptVersions []string `json:"prompt_versions"`
}

// FaultBudget counts each faulty replica once, under the first of its causes that applies.
type FaultBudget struct {
	// Limit is f, the number of faulty replicas that the committee tolerates.
	Limit        int `json:"limit"`
	Excluded     int `json:"excluded"`
	Unresponsive int `json:"unresponsive"`
	Stalled      int `json:"stalled"`
	// Unavailable counts the replicas whose model cannot answer.
	Unavailable int `json:"model_unavailable"`
	Slow        int `json:"slow"`
	Abstaining  int `json:"abstaining"`
	// Remaining is Limit minus the other counts. It is negative if the budget is exceeded.
	Remaining int `json:"remaining"`
}

// NewFaultBudget counts the faulty voters of one committee.
func NewFaultBudget(replicas []ReplicaStatus) FaultBudget {
	replicas = selectVoters(replicas)
	budget := FaultBudget{Limit: cluster.ComputeFaultLimit(len(replicas))}
	for _, replica := range replicas {
		switch {
		case replica.Standing == Excluded:
			budget.Excluded++
		case !replica.Responsive:
			budget.Unresponsive++
		case replica.Stalled:
			budget.Stalled++
		case !replica.ModelAvailable:
			budget.Unavailable++
		case replica.Slow:
			budget.Slow++
		case replica.Standing == Abstaining:
			budget.Abstaining++
		}
	}
	budget.Remaining = budget.Limit - budget.Excluded - budget.Unresponsive - budget.Stalled - budget.Unavailable - budget.Slow - budget.Abstaining
	return budget
}
