package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/config/deployment"
)

const (
	// RevocationDelay is the time from the certification of a revocation after which no gateway accepts a new
	// request with the token. A gateway requires a quorum read that began no longer ago.
	RevocationDelay = 3 * time.Second
	// MaxSigningDelay is the time from that certification after which no gateway signs or sends an earlier
	// request either. It is the timeout of a quorum read, so that every read that succeeds authorizes a signature.
	MaxSigningDelay        = client.DefaultReadTimeout
	revocationPollInterval = 500 * time.Millisecond
	// MaxConcurrentRevocations bounds the submissions after an activation of rules or a loss.
	MaxConcurrentRevocations = 16
)

var errRevocationsUnread = fmt.Errorf("%w: the gateway cannot confirm that the token is not revoked", client.ErrUnavailable)

// revocationTracker keeps the tombstones of a gateway's directory and the revocations in the
// committees' logs in step. Every committee records every revocation, so reading any one is enough.
type revocationTracker struct {
	client *client.Client
	tokens deployment.TokenStore

	mutex sync.RWMutex
	// certified is indexed by committee. An accepted loss can shrink it, but never revoked.
	certified []map[claim.Digest]bool
	revoked   map[claim.Digest]bool
	// readTime is the start of the newest quorum read that has finished, after readDuration. readFinished is closed by the next.
	readTime     time.Time
	readDuration time.Duration
	readFinished chan struct{}
}

// startRevocationTracker reads and submits revocations until stop is called.
func startRevocationTracker(clusterClient *client.Client, committeeCount int, tokens deployment.TokenStore, logger *slog.Logger) (_ *revocationTracker, stop func()) {
	t := &revocationTracker{
		client: clusterClient, tokens: tokens,
		certified: make([]map[claim.Digest]bool, committeeCount), revoked: map[claim.Digest]bool{}, readFinished: make(chan struct{}),
	}
	ctx, cancel := context.WithCancel(context.Background())
	var readers sync.WaitGroup
	for committee := range committeeCount {
		readers.Go(func() {
			delay.Repeat(ctx, revocationPollInterval, func(ctx context.Context) { t.readCommittee(ctx, committee) })
		})
	}
	// stop does not wait for this goroutine, because a stalled disk can block it.
	failureLog := rate.Sometimes{Interval: 10 * time.Minute}
	go delay.Repeat(ctx, time.Second, func(ctx context.Context) {
		if err := t.synchronizeDirectory(ctx); err != nil && ctx.Err() == nil {
			failureLog.Do(func() { logger.Warn("revocations are not yet shared with all gateways", "error", err) })
		}
	})
	return t, func() {
		cancel()
		readers.Wait()
	}
}

func (t *revocationTracker) readCommittee(ctx context.Context, committee int) {
	start := time.Now()
	revocations, err := t.client.ReadRevocations(ctx, committee)
	if err != nil {
		return // Requests and /readyz report the missing quorum.
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isChanged := len(revocations) != len(t.certified[committee])
	for _, revocation := range revocations {
		isChanged = isChanged || !t.certified[committee][revocation.TokenDigest]
	}
	if isChanged {
		t.certified[committee] = make(map[claim.Digest]bool, len(revocations))
		for _, revocation := range revocations {
			t.certified[committee][revocation.TokenDigest], t.revoked[revocation.TokenDigest] = true, true
		}
	}
	t.finishReadLocked(start)
}

func (t *revocationTracker) finishReadLocked(start time.Time) {
	if start.After(t.readTime) {
		t.readTime, t.readDuration = start, time.Since(start)
	}
	close(t.readFinished)
	t.readFinished = make(chan struct{})
}

// synchronizeDirectory writes a tombstone for each local token that another gateway has revoked, and
// submits each tombstone that the log of some committee lacks.
func (t *revocationTracker) synchronizeDirectory(ctx context.Context) error {
	if t.waitForRead(ctx, RevocationDelay) != nil {
		return nil //nolint:nilerr // Requests and /readyz report the cause.
	}
	applyErr := t.tokens.ApplyRevocations(t.isRevoked)
	uncertified, listErr := t.tokens.ListTombstones(t.isCertifiedEverywhere)
	var submissions errgroup.Group
	submissions.SetLimit(MaxConcurrentRevocations)
	for _, token := range uncertified {
		submissions.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, minAdmissionTimeout)
			defer cancel()
			return t.client.RevokeToken(ctx, token.Digest, token.Name)
		})
	}
	return errors.Join(applyErr, listErr, submissions.Wait())
}

func (t *revocationTracker) isRevoked(digest claim.Digest) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.revoked[digest]
}

func (t *revocationTracker) isCertifiedEverywhere(digest claim.Digest) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return !slices.ContainsFunc(t.certified, func(digests map[claim.Digest]bool) bool { return !digests[digest] })
}

// getSigningExpiry returns the time until which the newest quorum read authorizes signatures.
func (t *revocationTracker) getSigningExpiry() time.Time {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.readTime.Add(min(t.readDuration+RevocationDelay, MaxSigningDelay))
}

func (t *revocationTracker) hasRecentRead() bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return time.Since(t.readTime) <= RevocationDelay
}

// waitForRead returns nil once a quorum read has finished that began at most maxAge before the call.
func (t *revocationTracker) waitForRead(ctx context.Context, maxAge time.Duration) error {
	for start := time.Now(); ; {
		t.mutex.RLock()
		readTime, readFinished := t.readTime, t.readFinished
		t.mutex.RUnlock()
		if !readTime.IsZero() && start.Sub(readTime) <= maxAge {
			return nil
		}
		if err := t.client.CheckReadable(); errors.Is(err, client.ErrKeyRevoked) || errors.Is(err, client.ErrLogConflict) || errors.Is(err, client.ErrCheckpointNotSaved) {
			return err // The client refuses every call, so no read can finish.
		}
		select {
		case <-readFinished:
		case <-time.After(revocationPollInterval):
		case <-ctx.Done():
			return cmp.Or(t.client.CheckReadable(), errRevocationsUnread)
		}
	}
}
