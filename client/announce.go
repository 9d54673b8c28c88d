package client

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// A client announces held claims, so that the nodes can call their models during the hold. That helps
// only the first burst that a model meets. A budget keeps a lasting overload from filling the links.
const (
	announcementBudgetBytes = 4 << 20
	announcementRefillTime  = 10 * time.Minute
	// minAnnouncementBytes is the least that a claim costs, which keeps an announcement within 2,048 claims.
	minAnnouncementBytes = announcementBudgetBytes / 2000
)

func newAnnouncementBudget() *rate.Limiter {
	return rate.NewLimiter(rate.Limit(announcementBudgetBytes/announcementRefillTime.Seconds()), announcementBudgetBytes)
}

// addAnnouncementLocked takes a submission whose hold begins. The prompt of a later submission to a
// history depends on its admission.
func (b *submitter) addAnnouncementLocked(s *submission) {
	if s.key.isFirstOfHistory() && b.announcementBudget.AllowN(time.Now(), max(len(s.encoded), minAnnouncementBytes)) {
		b.announcements = append(b.announcements, &wire.Submission{Claim: s.encoded})
	}
}

// sendAnnouncementsLocked sends the claims without a signature, so no node can have them admitted.
func (b *submitter) sendAnnouncementsLocked() {
	if len(b.announcements) == 0 {
		return
	}
	unsigned := &wire.SubmissionBatch{Submissions: b.announcements}
	b.announcements = nil
	for _, n := range b.committee.nodes {
		// A lost announcement only lengthens the wait by the hold.
		n.startCall(func(ctx context.Context) { _, _ = n.getService().Announce(ctx, unsigned) })
	}
}
