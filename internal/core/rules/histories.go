package rules

// Histories holds the rules on what may change the total that a history is owed.
type Histories struct {
	// HasHolds enables held commits, open and late dissent, the actions and the decrease guard of a
	// resolution, a token's authority, and the resolution in the history context.
	HasHolds bool
	// With LimitsReplacedTotal, a resolution cannot change a total that exceeds its token's payout limit.
	LimitsReplacedTotal bool
	// With RequiresPinnedPolicy, an own answer is refused if no node has the policy that its claim pinned.
	RequiresPinnedPolicy bool
	// With AllowsDenialOfVerdictCommit, an own answer may deny a claim that has an approving verdict commit.
	AllowsDenialOfVerdictCommit bool
	// With GuardsEveryWaitingCommit, a resolution treats each waiting commit like one that has taken effect: it can be overturned,
	// and its payout is guarded also if an abort has queued the history, because the commit may close that dissent.
	GuardsEveryWaitingCommit bool
	// With OverturnsUnderRepeatedPolicy, an overturn that repeats a claim whose facts the current policy refuses has the policy of that claim.
	OverturnsUnderRepeatedPolicy bool
	// MaxClaimIDLength is the length of the longest claim ID that is admitted.
	MaxClaimIDLength int
	// RepeatableRecordCount is the number of a history's newest records whose claims a token with
	// fixed terms may repeat, besides the original claim.
	RepeatableRecordCount uint64
	// With DefersTermsRefusal, a claim is not refused for its terms while its history has an undecided attempt.
	// That attempt's record can make the terms repeatable, and a node could then replay the refused claim.
	DefersTermsRefusal bool
	// With ExemptsAttemptFromSize, the member "attempt" of a retry does not count toward the size limit of a claim.
	ExemptsAttemptFromSize bool
	// HasFinalization separates a payment from its decision. It enables open commits, late ballots, finalizations
	// and waivers.
	HasFinalization bool
	// MaxReviewsPerCommit bounds the open commits that one commit reviews for each cause other than a late ballot: a
	// waiver, a release timeout, and the finalization of a predecessor. Each costs an estimated ReviewMicroseconds.
	MaxReviewsPerCommit int
	ReviewMicroseconds  uint64
	// With CountsStalledTime, the release timeout follows the replicas' clocks while the record time is ahead of them.
	CountsStalledTime bool
	// HasBlindReviews enables review records.
	HasBlindReviews bool
	// MaxLateBallotsPerRecord keeps a record of late ballots below 512 KiB.
	MaxLateBallotsPerRecord int
	// HasErasure enables erasures and legal holds. A record then holds only a salted digest of a note, and the audit log
	// holds each accepted submission apart from its batch. MaxLegalHolds bounds the holds, which snapshots list.
	HasErasure    bool
	MaxLegalHolds int
	// With KeepsAllBallots, an abstention is a possible dissent, the missing ballots of an abort stay owed, a retry is
	// judged by the ballots of all its attempts, and an attempt keeps the voters of its admission.
	KeepsAllBallots bool
}

var (
	historiesVersion2 = Histories{MaxClaimIDLength: 128}
	historiesVersion3 = Histories{HasHolds: true, MaxClaimIDLength: 192, RepeatableRecordCount: 64}
)

func newHistoriesVersion4() Histories {
	version4 := historiesVersion3
	version4.LimitsReplacedTotal, version4.RequiresPinnedPolicy = true, true
	version4.DefersTermsRefusal, version4.ExemptsAttemptFromSize = true, true
	return version4
}

func newHistoriesVersion5() Histories {
	version5 := newHistoriesVersion4()
	version5.HasFinalization, version5.MaxLateBallotsPerRecord = true, 256
	version5.MaxReviewsPerCommit, version5.ReviewMicroseconds = 128, 80
	version5.AllowsDenialOfVerdictCommit = true
	version5.HasErasure, version5.MaxLegalHolds = true, 16_384
	version5.HasBlindReviews = true
	return version5
}

func newHistoriesVersion6() Histories {
	version6 := newHistoriesVersion5()
	version6.GuardsEveryWaitingCommit, version6.OverturnsUnderRepeatedPolicy = true, true
	version6.KeepsAllBallots = true
	version6.CountsStalledTime = true
	return version6
}
