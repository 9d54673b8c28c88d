package client

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

func TestAmendmentDoesNotOvertakeAResolutionThatNeedsItsClaim(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newConfiguredFixture(t, 1, replicaCount, ledger.Options{}, func(config *cluster.Config) {
			document := bytes.Replace(config.Policy, []byte("{"), []byte(`{"facts":[{"name":"currency","type":"string"}],`), 1)
			config.Policy = mustGet(checker.ParsePolicy(document)).GetDocument()
		})
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newAbortingClaim("A", 1))
		resolveErrors := make(chan error, 1)
		go func() {
			_, err := c.Resolve(f.ctx, record.ResolutionRequest{
				ClaimID: "A", ExpectedSequence: 1, Verdict: claim.Approve, PayoutCents: 70_000, ReasonCodes: []string{"COVERED_LOSS"},
			}, nil)
			resolveErrors <- err
		}()
		synctest.Wait()
		amendment := f.decideClaim(c, newClaim("A~1"))
		require.NoError(t, <-resolveErrors)
		require.EqualValues(t, 3, amendment.Decision.Sequence)
		require.Positive(t, f.countStatus(wire.AdmissionStatus_ADMISSION_STATUS_CLAIM_REQUIRED))
		synctest.Wait()
		f.waitUntil(c.findSubmitter("A").IsIdle)
	})
}
