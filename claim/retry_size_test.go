package claim_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

func TestClaimOfMaximumSizeCanBeRetried(t *testing.T) {
	subject := parseClaim(t, validClaim)
	subject.Narrative += strings.Repeat("x", claim.MaxBytes-len(subject.Encode()))
	require.NoError(t, subject.Validate())
	subject.Attempt = 2
	knownissue.ExpectFailure(t, "bug-retry-at-size-limit.md", func(t testing.TB) { require.NoError(t, subject.Validate()) })
}
