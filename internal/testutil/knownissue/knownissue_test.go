package knownissue

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestExpectFailureInvertsTheResult(t *testing.T) {
	for name, test := range map[string]struct {
		check     func(t testing.TB)
		hasFailed bool
	}{
		"passing check":   {func(t testing.TB) { require.Len(t, "a", 1) }, true},
		"failing assert":  {func(t testing.TB) { assert.Len(t, "a", 2) }, false},
		"failing require": {func(t testing.TB) { require.Len(t, "a", 2); panic("FailNow has returned") }, false},
		"Fatalf":          {func(t testing.TB) { t.Fatalf("count is %d", 1) }, false},
	} {
		require.Equal(t, test.hasFailed, recordFailure(t, func(t testing.TB) { ExpectFailure(t, "bug.md", test.check) }), name)
	}
}
