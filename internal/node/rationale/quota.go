package rationale

import (
	"context"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// attemptQuotaBytes is the compressed reply that each admitted attempt adds to the quota of every
	// author. Prose of claim.MaxReplyBytes compresses to about 90 KB.
	attemptQuotaBytes = 96 << 10
	// An author's unused disk quota grows for years, so a token bucket also bounds how fast it may use
	// the quota. The bucket fills with each admitted attempt, as the quota does, and at this rate.
	transferBytesPerSecond = 256 << 10
)

// getAdmittedBytes returns what all admitted attempts have added to the quota of each author.
func (s *Service) getAdmittedBytes() uint64 {
	return s.ledgerState.Load().AdmissionCount * uint64(s.coder.base.computeShardBytes(attemptQuotaBytes))
}

// hasQuota reports whether the shards of author take less than its quota minus reservedBytes.
func (s *Service) hasQuota(author uint32, reservedBytes uint64) bool {
	return s.store.index.getStoredBytes(author)+reservedBytes < s.settings.baseQuotaBytes+s.getAdmittedBytes()
}

// hasRepairQuota keeps half of the base quota for new segments, whose votes are waiting.
func (s *Service) hasRepairQuota(source int, author uint32) bool {
	return s.hasQuota(author, s.settings.baseQuotaBytes/2) && s.peers[source].wastedDownloads[author].TokensAt(s.settings.readClock()) > 0
}

// chargeWastedDownload charges for a segment that is coded wrongly or has too few holders. The fault may
// be the author's or the source's, so each pair has its own bucket.
func (s *Service) chargeWastedDownload(source int, author uint32, wasted *collection) {
	byteCount, limiter := 0, s.peers[source].wastedDownloads[author]
	for _, shard := range wasted.shards {
		byteCount += shard.SizeVT()
	}
	limiter.ReserveN(s.settings.readClock(), min(byteCount, limiter.Burst()))
}

// takeTransferTokens charges batch to the token bucket of author, unless the bucket is empty. Shards
// that the store then refuses are charged too, because they cost the same hashing.
func (s *Service) takeTransferTokens(author int, batch *wire.ShardBatch) bool {
	issued := s.getAdmittedBytes() + uint64(s.settings.readClock().Sub(s.startTime).Seconds()*transferBytesPerSecond)
	spent := &s.peers[author].spentTransferTokens
	if *spent >= issued+s.settings.burstBytes {
		return false
	}
	*spent = max(*spent, issued) + uint64(batch.SizeVT()+len(batch.GetShards())*deliveryOverheadBytes)
	return true
}

// waitForQuota delays the batch of an author that has used its disk quota or its transfer tokens.
func (s *Service) waitForQuota(ctx context.Context, author int, batch *wire.ShardBatch) error {
	for !s.hasQuota(uint32(author), 0) || !s.takeTransferTokens(author, batch) {
		s.peers[author].quotaWarnings.Do(func() {
			s.config.Logger.Warn("delaying the shards of a replica that has used its quota", "author", author)
		})
		if !delay.Sleep(ctx, 50*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}

// chargeRead takes byteCount tokens from the read bucket of caller, and returns the time after which
// the bucket has no debt.
func (s *Service) chargeRead(caller *peer, byteCount int) time.Duration {
	now := s.settings.readClock()
	return caller.servedBytes.ReserveN(now, min(byteCount, caller.servedBytes.Burst())).DelayFrom(now)
}
