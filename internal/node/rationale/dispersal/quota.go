package dispersal

import (
	"context"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// attemptQuotaBytes is what each admitted attempt adds to the quota of every author: the largest reply if it does not
	// compress, and its overhead. Only admissions raise the quota, and they stop while honest replies wait for it.
	attemptQuotaBytes = codec.MaxTextBytes + 16<<10
	// An author's unused disk quota grows for years, so a token bucket also bounds how fast it may use
	// the quota. The bucket fills with each admitted attempt, as the quota does, and at this rate.
	transferBytesPerSecond = 256 << 10
)

// getAttemptBytes returns what each admitted attempt adds to the quota of each author.
func (s *Receiver) getAttemptBytes() uint64 {
	return uint64(s.GetCoder().Base.ComputeShardBytes(attemptQuotaBytes))
}

func (s *Receiver) getAdmittedBytes() uint64 {
	return s.GetLedgerState().AdmissionCount * s.getAttemptBytes()
}

// hasQuota reports whether the shards of author take less than its quota minus reservedBytes.
func (s *Receiver) hasQuota(author uint32, reservedBytes uint64) bool {
	return s.store.GetStoredBytes(author)+reservedBytes < s.config.BaseQuotaBytes+s.getAdmittedBytes()
}

// takeTransferTokens charges batch to the token bucket of author, unless the bucket is empty. Shards
// that the store then refuses are charged too, because they cost the same hashing. Besides BurstBytes, the bucket
// keeps the tokens of the attempts whose ballots author still owes, however long ago those were admitted.
func (s *Receiver) takeTransferTokens(author int, batch *wire.ShardBatch) bool {
	issued := s.getAdmittedBytes() + uint64(s.ReadClock().Sub(s.StartTime).Seconds()*transferBytesPerSecond)
	spent := &s.authors[author].spentTransferTokens
	if *spent >= issued+s.config.BurstBytes {
		return false
	}
	owedBytes := min(issued, s.GetLedgerState().OwedCounts[author]*s.getAttemptBytes())
	*spent = max(*spent, issued-owedBytes) + uint64(batch.SizeVT()+len(batch.GetShards())*deliveryOverheadBytes)
	return true
}

// waitForQuota delays the batch of an author that has used its disk quota or its transfer tokens.
func (s *Receiver) waitForQuota(ctx context.Context, author int, batch *wire.ShardBatch) error {
	for !s.hasQuota(uint32(author), 0) || !s.takeTransferTokens(author, batch) {
		s.authors[author].quotaWarnings.Do(func() {
			s.Logger.Warn("delaying the shards of a replica that has used its quota", "author", author)
		})
		if !delay.Sleep(ctx, 50*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}

// HasRepairQuota keeps half of the base quota for new segments, whose votes are waiting.
func (s *Receiver) HasRepairQuota(author uint32) bool {
	return s.hasQuota(author, s.config.BaseQuotaBytes/2)
}
