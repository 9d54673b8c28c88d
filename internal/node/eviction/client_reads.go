package eviction

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// ErrLost means that every bucket lists the claim as lost.
var ErrLost = errors.New("every bucket of the archive lists the evidence as lost")

// ReadAudit returns the verified bundle of event, with its rationales. It is the first complete copy, or else the union of
// the copies. lostVoters is a mask of the replicas whose late vote is in the log, and in none of urls.
func (b *Buckets) ReadAudit(ctx context.Context, urls []string, event *verify.Event) (_ *verify.AuditBundle, lostVoters uint64, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return (&packSet{buckets: b, ctx: ctx}).readAudit(urls, event, archive.WithRationales)
}

// ReadAudits concurrently reads the verified bundles of events, and omits their rationales. An element is nil if no bucket
// supplies it, or if one of its votes is lost.
func (b *Buckets) ReadAudits(ctx context.Context, urls []string, events []*verify.Event) []*verify.AuditBundle {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	packs, bundles := &packSet{buckets: b, ctx: ctx}, make([]*verify.AuditBundle, len(events))
	var reads sync.WaitGroup
	for position, event := range events {
		reads.Go(func() {
			if bundle, lostVoters, _ := packs.readAudit(urls, event, archive.WithoutRationales); lostVoters == 0 {
				bundles[position] = bundle
			}
		})
	}
	reads.Wait()
	return bundles
}

// readAudit asks the next bucket when one fails, has an incomplete copy, or has not answered within hedgeDelay.
// With a copy that lacks only what may not exist, it waits at most hedgeDelay for the last bucket.
func (s *packSet) readAudit(urls []string, event *verify.Event, selection archive.Selection) (_ *verify.AuditBundle, lostVoters uint64, _ error) {
	type outcome struct {
		archive.Copy
		err error
	}
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	var (
		outcomes = make(chan outcome, len(urls))
		failures []error
		union    archive.Copy
	)
	for startedCount, finishedCount := 0, 0; finishedCount < len(urls); {
		if startedCount < len(urls) {
			go func(url string) {
				stored, err := s.readCopy(ctx, url, event, selection)
				outcomes <- outcome{stored, err}
			}(urls[startedCount])
			startedCount++
		}
		select {
		case finished := <-outcomes:
			switch finishedCount++; {
			case finished.err != nil:
				failures = append(failures, finished.err)
			case union.Bundle == nil:
				union = finished.Copy
			default:
				union = archive.MergeCopies(s.buckets.verifier, event, archive.ExpectedEvidence{}, union, finished.Copy)
			}
			if union.Bundle != nil && !mayLackEvidence(union, event, selection) {
				return union.Bundle, 0, nil
			}
		case <-time.After(hedgeDelay):
			if union.Bundle != nil && startedCount == len(urls) && union.Slot.GetLostVoters() == 0 {
				return markUnreachable(union.Bundle), 0, nil
			}
		}
	}
	switch hasUnreadBucket := slices.ContainsFunc(failures, func(err error) bool { return !errors.Is(err, archive.ErrLost) }); {
	case union.Bundle == nil && hasUnreadBucket:
		return nil, 0, errors.Join(failures...)
	case union.Bundle == nil:
		return nil, 0, errors.Join(append(failures, ErrLost)...)
	case slices.ContainsFunc(failures, func(err error) bool { return !errors.Is(err, archive.ErrLost) && !archive.IsDamage(err) }):
		return markUnreachable(union.Bundle), 0, nil
	}
	return union.Bundle, union.Slot.GetLostVoters(), nil
}

// mayLackEvidence reports whether another bucket could add a vote or a selected rationale to stored.
func mayLackEvidence(stored archive.Copy, event *verify.Event, selection archive.Selection) bool {
	if stored.Slot.GetLostVoters() != 0 || selection == archive.WithRationales && len(stored.Bundle.ListMissingRationales()) > 0 {
		return true
	}
	decided, voters := event.Record.Decision, record.NewBallotSet(stored.Bundle.Votes, nil).First
	return decided != nil && decided.Ballots != nil && slices.ContainsFunc(decided.Ballots.Missing, func(replica int) bool { return voters>>uint(replica)&1 == 0 })
}

// markUnreachable states in bundle that a bucket which has not answered may hold its absent rationales.
func markUnreachable(bundle *verify.AuditBundle) *verify.AuditBundle {
	for _, vote := range bundle.ListBallots() {
		vote.RationaleUnreachable = vote.Answer.RationaleDigest != "" && vote.Rationale == nil && vote.RationaleBytes == nil
	}
	return bundle
}

func (s *packSet) readCopy(ctx context.Context, url string, event *verify.Event, selection archive.Selection) (stored archive.Copy, _ error) {
	pack, opened, err := s.openFinalPack(url, event)
	if err != nil {
		return stored, err
	}
	if slot := pack.Slots[event.Certificate.Index]; slot != nil {
		byteCount := min(slot.CountBytes(), maxSealedBytes)
		if err := opened.sealedBytes.Acquire(ctx, byteCount); err != nil {
			return stored, err
		}
		defer opened.sealedBytes.Release(byteCount)
	}
	sealed, err := pack.DownloadAudit(ctx, event.Certificate.Index, event.Certificate.Record)
	if err != nil {
		return stored, err
	}
	if err := s.buckets.decodings.Acquire(ctx, 1); err != nil {
		return stored, err
	}
	defer s.buckets.decodings.Release(1)
	bundle, err := sealed.OpenVerifiedBundle(s.buckets.verifier, event, selection)
	return archive.Copy{Bundle: bundle, Slot: sealed.GetSlot()}, err
}
