package client

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

func TestFailedAmendmentStopsThoseBehindADuplicate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		for _, claimID := range []string{"A", "A~1", "A~2"} {
			f.decideClaim(c, newClaim(claimID))
		}
		// While A~3 waits, the ledger defers the conflict of A~1 and answers the duplicate A~2.
		f.reportCapacity(0, 0)
		time.AfterFunc(time.Second, func() { f.reportCapacity(100, 0) })
		admittedCount, err := c.SubmitAmendments(f.ctx, []*claim.Claim{newClaim("A~3"), newAbortingClaim("A~1", 1), newClaim("A~2"), newClaim("A~4")})
		_ = requireConflict(t, CodeContentConflict, err)
		require.Equal(t, 1, admittedCount)
		time.Sleep(5 * time.Second)
		require.Equal(t, []string{"A", "A~1", "A~2", "A~3"}, f.listAdmittedIDs())
	})
}

func TestSignedSubmissionIsNotRefusedForARevokedKey(t *testing.T) {
	for name, revokeKey := range map[string]func(*fixture, *Client){
		"refused connections": func(f *fixture, c *Client) {
			f.refusesClientKey.Store(true)
			for _, n := range f.nodes {
				n.stopServer()
			}
			f.waitUntil(func() bool { return errors.Is(c.CheckReadable(), ErrKeyRevoked) })
		},
		"refused resend": func(f *fixture, _ *Client) {
			mustGet(f.newClient(adminKey, Options{}).Administer(f.ctx, 0, record.AdminCommand{Action: record.ActionRevokeClientKey, Name: "gateway"}))
			f.setScript(0, replicaCount, script{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t)
				c := f.newClient(clientKey, Options{})
				f.setScript(0, replicaCount, script{editNotification: func(notification *wire.Notification) { notification.Receipts = nil }})
				ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
				defer cancel()
				pending := f.enqueueAll(ctx, c, newClaim("A"))[0]
				f.waitUntil(func() bool { return len(f.listAdmittedIDs()) == 1 })
				revokeKey(f, c)
				err := pending.WaitAdmitted()
				require.ErrorIs(t, err, ErrUnavailable)
				require.NotErrorIs(t, err, ErrKeyRevoked)
				require.ErrorContains(t, err, ErrKeyRevoked.Error())
			})
		})
	}
}

func TestOverloadDoesNotRefuseTheRepeatOfAnAdmittedClaim(t *testing.T) {
	for name, causeOverload := range map[string]func(*fixture, *Client){
		"no headroom": func(f *fixture, c *Client) {
			f.setScript(0, replicaCount, script{editNotification: func(notification *wire.Notification) { notification.Headroom = new(uint32(0)) }})
			f.waitUntil(func() bool { return c.submitters[0].IsOverloaded(0) })
		},
		"full send window": func(f *fixture, c *Client) {
			f.limitOrdering(rate.Inf, time.Hour)
			f.enqueueBurst(c, "large", 10, 60_000)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t)
				c, other := f.newClient(clientKey, Options{}), f.newClient(clientKey, Options{})
				expected := f.decideClaim(c, newClaim("A")).Decision
				f.decideClaim(c, newClaim("A~1"))
				f.holdVotes()
				mustGet(other.Submit(f.ctx, newClaim("undecided")))
				causeOverload(f, c)

				_, err := c.Submit(f.ctx, newClaim("new"))
				require.ErrorIs(t, err, ErrOverloaded)
				_, err = c.Submit(f.ctx, newAbortingClaim("A", 1))
				require.ErrorIs(t, err, ErrOverloaded, "other content is not admitted")
				require.Equal(t, expected, f.decideClaim(c, newClaim("A")).Decision)
				admittedCount, err := c.SubmitAmendments(f.ctx, []*claim.Claim{newClaim("A~2")})
				require.Zero(t, admittedCount)
				require.ErrorIs(t, err, ErrOverloaded)
				pending, err := c.Submit(f.ctx, newClaim("undecided"))
				require.NoError(t, err)
				f.releaseVotes()
				require.Equal(t, "undecided", mustGet(pending.Wait(f.ctx)).Decision.ClaimID)
			})
		})
	}
}

func TestRepeatedAmendmentsBeyondTheCapacityAreCountedAsAdmitted(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{MaxUnadmittedCount: 1})
		for _, claimID := range []string{"A", "A~1", "A~2"} {
			f.decideClaim(c, newClaim(claimID))
		}
		admittedCount, err := c.SubmitAmendments(f.ctx, []*claim.Claim{newClaim("A~1"), newClaim("A~2"), newClaim("A~3"), newClaim("A~4")})
		require.ErrorIs(t, err, ErrOverloaded)
		require.Equal(t, 2, admittedCount)
		time.Sleep(time.Second)
		require.Len(t, f.listAdmittedIDs(), 3)
	})
}

func TestDuplicateGetsItsDecisionAfterATransientRefusalOfReads(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		expected := f.decideClaim(f.newClient(clientKey, Options{}), newClaim("A")).Decision
		directory := t.TempDir()
		c := f.newClient(clientKey, Options{EpochDirectory: directory})
		var hasFailed atomic.Bool
		f.setScript(0, replicaCount, interceptMethod("Submit", func(call scriptedCall) (any, error) {
			if !hasFailed.Swap(true) {
				assert.NoError(t, os.Rename(directory, directory+"-moved"))
				time.AfterFunc(time.Second/2, func() { assert.NoError(t, os.Rename(directory+"-moved", directory)) })
				ctx, cancel := context.WithTimeout(f.ctx, 50*time.Millisecond)
				defer cancel()
				_, err := c.Get(ctx, "A")
				assert.ErrorIs(t, err, ErrCheckpointNotSaved)
			}
			return call.serve()
		}))
		require.Equal(t, expected, f.decideClaim(c, newClaim("A")).Decision)
	})
}
