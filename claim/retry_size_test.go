package claim_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
)

func TestClaimOfMaximumSizeCanBeRetried(t *testing.T) {
	for _, attempt := range []int{1, 2, 10, claim.MaxAttempt} {
		subject := parseClaim(t, validClaim)
		subject.Narrative += strings.Repeat("x", claim.MaxBytes-len(subject.Encode()))
		subject.Attempt = attempt
		require.NoError(t, subject.Validate(), attempt)
		require.Equal(t, subject, parseClaim(t, string(subject.Encode())), attempt)

		subject.Narrative += "x"
		require.ErrorIs(t, subject.Validate(), claim.ErrTooLarge, attempt)
		_, err := claim.Parse(subject.Encode())
		require.ErrorIs(t, err, claim.ErrTooLarge, attempt)
	}
}
