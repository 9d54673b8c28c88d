package preload

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
)

// ClaimIDPrefix begins every ID that FormatClaimID returns.
const ClaimIDPrefix = "CLM-"

var policyDigest = sync.OnceValue(func() claim.Digest { return checker.GetDefaultPolicy().GetDigest() })

// FormatClaimID returns a distinct ID for each index. Consecutive indexes are far apart in key
// order, like random IDs, which is the most expensive case for the claim index.
func FormatClaimID(index uint64) string {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return fmt.Sprintf("%s%016x", ClaimIDPrefix, index*oddMultiplier)
}

// GenerateRecord returns the record at index of every preloaded log: a semantic commit of the
// claim FormatClaimID(index), with digests as incompressible as real ones.
func GenerateRecord(index uint64) []byte {
	claimDigest := sha256.Sum256(binary.BigEndian.AppendUint64(nil, index))
	decision := &claim.Decision{
		ClaimID: FormatClaimID(index), Attempt: 1, Sequence: 1, Outcome: claim.SemanticCommit, Verdict: claim.Approve,
		PayoutCents: new(int64(binary.BigEndian.Uint32(claimDigest[:]) % 1_000_000)), ReasonCodes: []string{"COVERED_LOSS"},
		ClaimDigest: claimDigest, VotesDigest: sha256.Sum256(claimDigest[:]), PolicyDigest: policyDigest(), Simulated: true,
	}
	for replica := range 13 {
		if (replica+int(claimDigest[4]))%13 < 10 {
			decision.Supporters = append(decision.Supporters, replica)
		}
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
