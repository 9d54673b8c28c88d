package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// The other nodes of the fixture lack UpdateLease, like those of an earlier release, and so grant every lease.
func TestOnlyAnHonestNodeCanWithholdAnItem(t *testing.T) {
	for name, withholding := range map[string]script{
		"leased": interceptMethod("UpdateLease", func(scriptedCall) (any, error) {
			return &wire.LeaseList{Leases: []*wire.Lease{{Holder: "bob", RecordIndex: new(uint64(0))}, {Holder: "bob", RecordIndex: new(uint64(0))}}}, nil
		}),
		"pending": editReplies(func(reply *wire.LookupResponse) { reply.States[0].AdmittedCount++ }),
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t)
				c := f.newClient(clientKey, Options{})
				f.decideClaim(c, newAbortingClaim("a", 1))
				f.setScript(quorum, replicaCount, script{intercept: scriptedCall.stallCall})
				f.setScript(0, faultLimit, withholding)
				require.Equal(t, "a", mustGet(c.LeaseNext(f.ctx, "ada", "")).ClaimID)

				f.setScript(0, faultLimit+1, withholding)
				_, err := c.LeaseNext(f.ctx, "ada", "")
				require.ErrorIs(t, err, ErrQueueEmpty)
			})
		})
	}
}
