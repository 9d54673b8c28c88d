package rules

// Voting holds the constants that determine which items of an author count.
type Voting struct {
	// An author wastes execution time with batches, accusations and admin commands that have no
	// effect. Batches have one budget, and the other two kinds share another. While the estimated waste
	// of a budget exceeds MaxWastedMicroseconds, its items are ignored. Each commit forgives
	// WastedMicrosecondsPerCommit.
	MaxWastedMicroseconds       uint64
	WastedMicrosecondsPerCommit uint64
	// An author with waste in the second budget cannot exceed MaxDocumentMicroseconds by the decoding of a further
	// document, which is ignored instead. That is the estimate for one accusation of the maximum size. 0 is no limit.
	MaxDocumentMicroseconds uint64
	// AccusationMicroseconds is the estimated time to check one piece of evidence.
	AccusationMicroseconds uint64
	// MaxAccusationBytes bounds an exclusion record. Evidence is two votes, or one vote with the facts
	// of a claim and a policy of at most 64 KiB.
	MaxAccusationBytes int
	// MaxSoftwareVersionBytes bounds the prefix of a reported software version that the ledger keeps.
	MaxSoftwareVersionBytes int
	// MaxVoteBytes bounds the item of a vote or a report. The ledger ignores a larger one.
	MaxVoteBytes int
	// MaxUnprovenVoteBytes bounds the bytes of a vote that its author chooses, which are all but the facts that the subject of a
	// late vote proves. A larger vote is neither counted nor evidence, because both outlast an erasure. 0 is no limit.
	MaxUnprovenVoteBytes int
	// A batch may have one field for each MinSubmissionBytes, which is below the size of any valid claim or
	// resolution. BatchFieldCount further fields cover the rest of the batch, and one submission of any size.
	MinSubmissionBytes, BatchFieldCount int
	// A replica is slow once it has missed SlowWindowCount more answer windows than it has voted in, over
	// at least half a window. No replica is slow if SlowWindowCount is 0.
	SlowWindowCount uint64
	// With AwaitsAllBallots, which overrides Ledger.DecidesEarly, an attempt waits until its expiry for every
	// replica that is not absent. Only a semantic commit that no ballot can prevent is decided sooner.
	AwaitsAllBallots bool
	// ChecksItemBounds makes the ledger ignore JSON that is too deep or decodes to much more than its size, and an
	// item without a limit above that is outside the bounds of its schema. JSON is then charged at DocumentBytesPerMicrosecond.
	ChecksItemBounds            bool
	DocumentBytesPerMicrosecond uint64
	// With IgnoresUnreachableCapacity, a replica that a quorum reports as unreachable has no capacity.
	IgnoresUnreachableCapacity bool
	// With ChecksPolicyAsInit, a new policy may have a tier above the committee's size, and no message literal.
	ChecksPolicyAsInit bool
	// RequiresOneGeneration makes two votes of different log generations no evidence.
	RequiresOneGeneration bool
	// With ClearsMissesOnce, only the first restart since a timely ballot or an absence clears the misses of a replica.
	ClearsMissesOnce bool
	// With TagsReplies, an author names the history of each reply in its segment. Earlier releases refuse the larger shards.
	TagsReplies bool
}

// ExceedsUnprovenBytes reports whether byteCount violates MaxUnprovenVoteBytes.
func (v *Voting) ExceedsUnprovenBytes(byteCount int) bool {
	return v.MaxUnprovenVoteBytes > 0 && byteCount > v.MaxUnprovenVoteBytes
}

var votingVersion2 = Voting{
	MaxWastedMicroseconds:       50_000,
	WastedMicrosecondsPerCommit: 4_000,
	AccusationMicroseconds:      2_000,
	MaxAccusationBytes:          128 << 10,
	MaxSoftwareVersionBytes:     64,
	MaxVoteBytes:                4096,
	MinSubmissionBytes:          96,
	BatchFieldCount:             6,
}

func newVotingVersion3() Voting {
	version3 := votingVersion2
	version3.ChecksItemBounds, version3.DocumentBytesPerMicrosecond, version3.RequiresOneGeneration = true, 16, true
	version3.MaxDocumentMicroseconds = uint64(version3.MaxAccusationBytes) / version3.DocumentBytesPerMicrosecond
	version3.SlowWindowCount = 8
	return version3
}

func newVotingVersion4() Voting {
	version4 := newVotingVersion3()
	version4.AwaitsAllBallots = true
	version4.ChecksPolicyAsInit, version4.IgnoresUnreachableCapacity = true, true
	version4.ClearsMissesOnce = true
	return version4
}

func newVotingVersion5() Voting {
	version5 := newVotingVersion4()
	// A late vote carries the declared facts of its claim.
	version5.MaxVoteBytes = 16 << 10
	version5.AwaitsAllBallots, version5.SlowWindowCount, version5.ClearsMissesOnce = false, 0, false
	return version5
}

func newVotingVersion6() Voting {
	version6 := newVotingVersion5()
	// An honest vote has at most 1,600 bytes, of which 16 reason codes take two thirds.
	version6.MaxUnprovenVoteBytes = 2 << 10
	version6.TagsReplies = true
	return version6
}
