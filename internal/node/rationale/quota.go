package rationale

import (
	"context"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
)

// attemptQuotaBytes is the compressed reply that each admitted attempt adds to the quota of every
// author. Prose of claim.MaxReplyBytes compresses to about 90 KB.
const attemptQuotaBytes = 96 << 10

// SetAdmissionCount sets the number of attempts that the ledger has admitted in all. It determines
// the disk space that the shards of each author may take on this node.
func (s *Service) SetAdmissionCount(count uint64) { s.admissionCount.Store(count) }

// hasQuota reports whether the shards of author take less than its quota minus reservedBytes.
func (s *Service) hasQuota(author uint32, reservedBytes uint64) bool {
	quota := s.settings.baseQuotaBytes + s.admissionCount.Load()*uint64(s.coder.computeShardBytes(attemptQuotaBytes))
	return s.store.index.getStoredBytes(author)+reservedBytes < quota
}

// hasRepairQuota keeps half of the base quota for new segments, whose votes are waiting.
func (s *Service) hasRepairQuota(author uint32) bool {
	return s.hasQuota(author, s.settings.baseQuotaBytes/2)
}

// waitForQuota delays an author that has used its quota until more attempts are admitted.
func (s *Service) waitForQuota(ctx context.Context, author int) error {
	for !s.hasQuota(uint32(author), 0) {
		s.peers[author].quotaWarnings.Do(func() {
			s.config.Logger.Warn("delaying the shards of a replica that has used its disk quota", "author", author)
		})
		if !delay.Sleep(ctx, 50*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}
