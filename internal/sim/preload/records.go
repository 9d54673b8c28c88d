package preload

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/sim/simmodel"
	"github.com/lorvane/quorate/record"
)

// ClaimIDPrefix begins every ID that FormatClaimID returns.
const ClaimIDPrefix = "CLM-"

// AbortInterval is the number of records for each abort, so that a preloaded log has a long queue.
const AbortInterval = 20

var policyDigest = sync.OnceValue(func() claim.Digest { return checker.GetDefaultPolicy().GetDigest() })

// submitter is that of every record.
var submitter = claim.Submitter{ClientKey: make([]byte, ed25519.PublicKeySize), TokenName: "preload"}

// ComputeTime returns the time of the record at index. Records are 90 ms apart, which is 40,000 an
// hour, and begin in 2020, so that they precede the records that the cluster adds.
func ComputeTime(index uint64) time.Time {
	return time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(index) * 90 * time.Millisecond)
}

// FormatClaimID returns a distinct ID for each index. Consecutive indexes are far apart in key
// order, like random IDs, which is the most expensive case for the claim index.
func FormatClaimID(index uint64) string {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return fmt.Sprintf("%s%016x", ClaimIDPrefix, index*oddMultiplier)
}

// GenerateRecord returns the record at index of every preloaded log: a decision of the
// claim FormatClaimID(index), with digests as incompressible as real ones, and the terms of a simulated claim.
func GenerateRecord(index uint64) []byte {
	claimDigest := sha256.Sum256(binary.BigEndian.AppendUint64(nil, index))
	generated := simmodel.GenerateClaim(0, index, 0)
	terms := claim.Summary{LossDate: generated.LossDate, ClaimedCents: generated.ClaimedCents, Coverage: generated.Coverage}
	decision := &claim.Decision{
		ClaimID: FormatClaimID(index), Attempt: 1, Sequence: 1, Outcome: claim.SemanticCommit, Verdict: claim.Approve,
		PayoutCents: new(int64(binary.BigEndian.Uint32(claimDigest[:]) % 1_000_000)), ReasonCodes: []string{"COVERED_LOSS"},
		ClaimDigest: claimDigest, VotesDigest: sha256.Sum256(claimDigest[:]), PolicyDigest: policyDigest(), Simulated: true,
		RulesVersion: rules.LatestVersion, Terms: terms, Submitter: submitter, Time: ComputeTime(index),
	}
	timingDigest := sha256.Sum256(decision.VotesDigest[:])
	timing := &claim.Timing{BallotMilliseconds: make([]int64, 13), Trigger: claim.AllBallots}
	for replica := range 13 {
		if (replica+int(claimDigest[4]))%13 < 10 {
			decision.Supporters = append(decision.Supporters, replica)
		}
		// Uniform times are less compressible than real ones.
		timing.BallotMilliseconds[replica] = 500 + int64(binary.BigEndian.Uint16(timingDigest[2*replica:]))%7500
	}
	timing.AdmissionTime, decision.Timing = decision.Time.Add(-time.Duration(slices.Max(timing.BallotMilliseconds))*time.Millisecond), timing
	if index%AbortInterval == AbortInterval-1 {
		decision.Outcome, decision.AbortReason = claim.Abort, claim.SplitVerdict
		decision.Verdict, decision.PayoutCents, decision.ReasonCodes, decision.Supporters = claim.NoVerdict, nil, nil, nil
	}
	return record.Encode(record.Entry{Decision: decision})
}

func generateRecords(firstIndex, count uint64) [][]byte {
	records, workerCount := make([][]byte, count), uint64(runtime.GOMAXPROCS(0))
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for offset := worker; offset < count; offset += workerCount {
				records[offset] = GenerateRecord(firstIndex + offset)
			}
		})
	}
	workers.Wait()
	return records
}
