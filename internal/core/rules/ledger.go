package rules

import "github.com/lorvane/quorate/internal/protocol/wire"

// Ledger holds the limits of admission and execution, and the schedule of snapshots.
type Ledger struct {
	// HasMembershipChanges enables the admin action that adds, promotes and removes replicas and sets their families.
	HasMembershipChanges bool
	// HasArchiveSettings enables the admin action that names the buckets of the archive.
	HasArchiveSettings bool
	// MaxOpenTallies is the number of open tallies at which admission stops.
	MaxOpenTallies int
	// MaxOpenClaimBytes is the total size of their claims at which admission stops. A node holds each
	// of those claims in memory until its model has answered.
	MaxOpenClaimBytes uint64
	// With HasAdmissionQueue, a claim becomes an attempt only once a quorum reports capacity for it.
	HasAdmissionQueue bool
	// With PinsAtAdmission, a claim that leaves the admission queue is judged again, and takes the policy, rules
	// version and history context of that commit.
	PinsAtAdmission bool
	// With AdmitsPredecessors, the round-robin slot of a client key admits another key's claim that precedes its own in a history.
	AdmitsPredecessors bool
	// With HasSubmissionOptions, a claim can be bulk or name its predecessor, and reports have a limit for bulk claims.
	HasSubmissionOptions bool
	// The capacity of a replica counts only up to TrialAttemptCount undecided attempts while it is unreachable or slow,
	// or has supported none of the last MaxUnsupportedCount agreements. If that is 0, all capacity counts.
	MaxUnsupportedCount uint32
	TrialAttemptCount   int
	// The other client keys together may exceed the capacity by the undecided attempts of the busiest key,
	// divided by ReservedCapacityDivisor. If that is 0, they may not.
	ReservedCapacityDivisor int
	// MaxVoidSessions is the number of sessions with rejected claims that the ledger keeps for each client key.
	MaxVoidSessions int
	// MaxResolutionBytes allows a note of the maximum length in which every byte is escaped.
	MaxResolutionBytes int
	// MaxRevocationsPerClient bounds the revoked tokens that one client key adds to the state. If it is 0,
	// the log has no revocation records.
	MaxRevocationsPerClient int
	// MaxClientKeys is the number of current and revoked client keys at which no further one is added. If it
	// is 0, there is no limit, and the ledger forgets a revoked key.
	MaxClientKeys int
	// With RecordsTiming, a decision has the times of its admission and its ballots. With RecordsUsage, the log has usage records.
	RecordsTiming, RecordsUsage bool
	// With LinksEpochs, an epoch record names its log and its predecessor.
	LinksEpochs bool
	// With SeparatesKeyRoles, no command gives a current or retired key of a replica, a client or an admin another role.
	SeparatesKeyRoles bool

	// With DecidesEarly, no attempt waits for a ballot that cannot change its outcome, or for a second
	// ballot that its commit does not need.
	DecidesEarly bool

	// MaxClockStepMilliseconds is how far a reported clock may be ahead of the record time and still count,
	// unless a quorum of clocks are further ahead. 0 is no limit.
	MaxClockStepMilliseconds int64
	// With NeedsOpposingClocks, that limit applies only while more than f running replicas oppose a longer step.
	NeedsOpposingClocks bool
	// With RetainsOpenClaims, retention keeps the claims that were open at its horizon.
	RetainsOpenClaims bool
	// An overturn counts as open for OverturnLagMilliseconds after the time of its record.
	OverturnLagMilliseconds int64
	// With AwaitsOverturnClocks, it also counts as open until a quorum has reported clocks that were read after it was sent.
	AwaitsOverturnClocks bool

	// PacksRecords lets a node store old records in packs, and claim rows in their short form. A release that cannot read
	// them lacks these rules too.
	PacksRecords bool
	// PackMicroseconds is the estimated time to decode a pack. Those of the last RecentRecordCount records count as cached.
	PackMicroseconds, RecentRecordCount uint64
	// SnapshotInterval is the largest number of commits between two snapshots.
	SnapshotInterval uint64
	// A snapshot is also due after MaxReplayMicroseconds of estimated execution time, or after
	// OpenTallyMicroseconds for each open tally beyond ExemptTallyCount if that is longer. The second bound
	// keeps the cost of snapshots at two to four encoded tallies for each claim.
	MaxReplayMicroseconds uint64
	OpenTallyMicroseconds uint64
	ExemptTallyCount      int
	// From BusyAttemptCount undecided attempts, BusyReplayMicroseconds replaces MaxReplayMicroseconds. A snapshot
	// then stops all replicas at once for several rounds, so a slower restart is the smaller cost.
	BusyAttemptCount       int
	BusyReplayMicroseconds uint64

	// These estimates replace a clock, so that the schedule is a function of the commits alone.
	BlockMicroseconds          uint64
	ItemMicroseconds           uint64
	SubmissionMicroseconds     uint64
	ResolutionMicroseconds     uint64
	SignatureMicroseconds      uint64
	PayloadBytesPerMicrosecond uint64
	// RevokedTokensPerMicrosecond estimates the search for an earlier revocation of a token.
	RevokedTokensPerMicrosecond uint64

	// KeepsCommittedDigests puts wire.ConsensusPosition.CommittedDigests into snapshots.
	KeepsCommittedDigests bool
	// MaxDroppedArchives is the number of dropped buckets that the state remembers for the archivers.
	MaxDroppedArchives int
	// MaxRejectedClaimsPerEntry keeps an audit log entry small enough for a peer to fetch it. 0 is no limit.
	MaxRejectedClaimsPerEntry int
	// With ListsDiscardedClaims, the audit log locates the open claims that an accepted loss discards, and a
	// loss acceptance can discard them without kept records.
	ListsDiscardedClaims bool
	// ValidatesAccusedFacts refuses the evidence of a failed check on facts that no admission can produce.
	ValidatesAccusedFacts bool
}

// ComputeReplayLimit returns the estimated microseconds of execution after which a snapshot is due.
func (l *Ledger) ComputeReplayLimit(openTallyCount, undecidedCount int) uint64 {
	limit := l.MaxReplayMicroseconds
	if undecidedCount >= l.BusyAttemptCount {
		limit = l.BusyReplayMicroseconds
	}
	return max(limit, l.OpenTallyMicroseconds*uint64(max(0, openTallyCount-l.ExemptTallyCount)))
}

var ledgerVersion2 = Ledger{
	MaxOpenTallies:     200_000,
	MaxOpenClaimBytes:  384 << 20,
	MaxResolutionBytes: 32 << 10,

	SnapshotInterval:       600,
	MaxReplayMicroseconds:  1_200_000,
	OpenTallyMicroseconds:  80,
	BusyAttemptCount:       18_000,
	BusyReplayMicroseconds: 8_000_000,

	BlockMicroseconds:          10,
	ItemMicroseconds:           8,
	SubmissionMicroseconds:     40,
	ResolutionMicroseconds:     100,
	SignatureMicroseconds:      70,
	PayloadBytesPerMicrosecond: 200,
}

func newLedgerVersion3() Ledger {
	version3 := ledgerVersion2
	version3.MaxRevocationsPerClient, version3.RevokedTokensPerMicrosecond = wire.MaxRevocationsPerClient, 100
	version3.HasAdmissionQueue, version3.MaxVoidSessions = true, 256
	version3.MaxClockStepMilliseconds = 60_000
	version3.DecidesEarly = true
	version3.ExemptTallyCount = 15_000
	return version3
}

func newLedgerVersion4() Ledger {
	version4 := newLedgerVersion3()
	version4.MaxUnsupportedCount, version4.TrialAttemptCount, version4.ReservedCapacityDivisor = 3, 4, 4
	version4.MaxClientKeys, version4.LinksEpochs = 1024, true
	version4.PinsAtAdmission, version4.NeedsOpposingClocks = true, true
	version4.RetainsOpenClaims, version4.AdmitsPredecessors = true, true
	version4.OverturnLagMilliseconds = MaxRecordTimeLagMilliseconds
	return version4
}

func newLedgerVersion5() Ledger {
	version5 := newLedgerVersion4()
	version5.AwaitsOverturnClocks = true
	version5.RecordsTiming, version5.RecordsUsage = true, true
	version5.MaxUnsupportedCount, version5.TrialAttemptCount, version5.HasSubmissionOptions = 0, 0, true
	version5.SeparatesKeyRoles = true
	version5.HasArchiveSettings = true
	version5.HasMembershipChanges = true
	version5.PacksRecords, version5.PackMicroseconds, version5.RecentRecordCount = true, 600, 8192
	return version5
}

func newLedgerVersion6() Ledger {
	version6 := newLedgerVersion5()
	version6.KeepsCommittedDigests = true
	version6.MaxDroppedArchives = 8
	version6.MaxRejectedClaimsPerEntry = 4096
	version6.ValidatesAccusedFacts = true
	version6.MaxUnsupportedCount, version6.TrialAttemptCount = 3, 4
	version6.ListsDiscardedClaims = true
	return version6
}

// MaxRecordTimeLagMilliseconds is the lag of the certified time beyond which a node delays a resolution. It is part of
// rules version 4, and exceeds the lag of an idle committee, which commits once a second.
const MaxRecordTimeLagMilliseconds = 4000
