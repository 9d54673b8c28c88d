package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
)

func TestLostSamplesOutlastARestartUntilTheirLifetimeEnds(t *testing.T) {
	expired, recent := claim.Digest{1}, claim.Digest{2}
	written := &lostSamplesFile{t.TempDir(), map[claim.Digest]time.Time{expired: time.Now().Add(-lostSampleLifetime - time.Hour)}}
	require.NoError(t, written.saveSubjects([]claim.Digest{expired, recent}))
	read, err := readLostSamples(written.directory)
	require.NoError(t, err)
	require.Len(t, read.entryTimes, 1)
	require.Contains(t, read.entryTimes, recent)
}
