package client

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger"
)

func TestAttemptNumberCountsTowardTheSizeLimitOnlyBeforeRulesVersion4(t *testing.T) {
	for _, rulesVersion := range []uint32{3, 4} {
		t.Run(fmt.Sprint("rules ", rulesVersion), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newConfiguredFixture(t, 1, replicaCount, ledger.Options{}, func(config *cluster.Config) { config.RulesVersion = rulesVersion })
				c, subject := f.newClient(clientKey, Options{}), newAbortingClaim("A", 1)
				subject.Narrative += strings.Repeat("x", claim.MaxBytes-len(subject.Encode()))
				f.decideClaim(c, subject)
				retry := *subject
				retry.Attempt = 2
				_, err := c.Submit(f.ctx, &retry)
				if rulesVersion == 3 {
					require.ErrorIs(t, err, claim.ErrTooLarge)
					require.ErrorContains(t, err, "before rules version 4")
					return
				}
				require.NoError(t, err)
			})
		})
	}
}
