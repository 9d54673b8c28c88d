package rationale

import (
	"time"
)

func (s *Service) runRetention(retryInterval time.Duration) {
	var retry <-chan time.Time
	for {
		select {
		case <-s.cutoffChanged:
		case <-retry:
		case <-s.ctx.Done():
			return
		}
		if err := s.store.DropSegments(s.ctx, s.view.GetRetentionCutoff()); err != nil && s.ctx.Err() == nil {
			s.view.Logger.Error("dropping the shards before the retention horizon failed; retrying", "error", err)
			retry = time.After(retryInterval)
		}
	}
}
