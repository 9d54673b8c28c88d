package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

func TestUpgradedStoreCountsAsRestoredIfNoWitnessCanBeCreated(t *testing.T) {
	w := openTestWitness(t, newWitnessConfig(t))
	// A store of an earlier release has no marker.
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(w.directory.RationalePath), "store", "PROVENANCE")))
	// Unlike a permission, a missing directory also stops the superuser.
	w.config.Directory = filepath.Join(w.config.Directory, "missing")
	_, isRestored := restartWitness(t, w)
	knownissue.ExpectFailure(t, "bug-missing-witness-hides-rollback.md", func(t testing.TB) { require.True(t, isRestored) })
}
