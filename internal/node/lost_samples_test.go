package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/config/deployment"
)

func openLostSamples(t testing.TB, directory string) *lostSamplesFile {
	file, err := readLostSamples(directory, deployment.LostSamplesFileName)
	require.NoError(t, err)
	return file
}

func buildSamples(firstIndex, count int) (samples []claim.Digest) {
	for index := firstIndex; index < firstIndex+count; index++ {
		samples = append(samples, claim.Digest{byte(index), byte(index >> 8), byte(index >> 16)})
	}
	return samples
}

func TestLostSamplesOutlastARestartUntilTheirLifetimeEnds(t *testing.T) {
	expired, recent, written := claim.Digest{1}, claim.Digest{2}, openLostSamples(t, t.TempDir())
	written.entries[expired] = lostSampleEntry{unixTime: time.Now().Add(-lostSampleLifetime - time.Hour).Unix()}
	require.NoError(t, written.saveSubjects([]claim.Digest{expired, recent}))
	require.Equal(t, []claim.Digest{recent}, openLostSamples(t, written.directory).listSubjects())
}

func TestOpenCallsOfACrashOutlastLaterProcesses(t *testing.T) {
	directory, subjects := t.TempDir(), buildSamples(0, 3)
	require.NoError(t, openLostSamples(t, directory).saveSubjects(subjects[:1]))
	restarted := openLostSamples(t, directory)
	restarted.inheritEntries()
	require.NoError(t, restarted.saveSubjects(subjects))
	require.NoError(t, restarted.saveSubjects(subjects[2:]))
	require.True(t, restarted.isInherited(subjects[0]))
	require.False(t, restarted.isInherited(subjects[2]))
	require.ElementsMatch(t, []claim.Digest{subjects[0], subjects[2]}, openLostSamples(t, directory).listSubjects())
}

func TestSavingLostSamplesWritesOnlyTheirChanges(t *testing.T) {
	const subjectCount, changeCount, saveCount = 1000, 200, 100
	written, rewriteCount := openLostSamples(t, t.TempDir()), 0
	var previous os.FileInfo
	for index := range saveCount {
		require.NoError(t, written.saveSubjects(buildSamples(index*changeCount, subjectCount)))
		current, err := os.Stat(filepath.Join(written.directory, deployment.LostSamplesFileName))
		require.NoError(t, err)
		if previous != nil && os.SameFile(previous, current) {
			require.Less(t, current.Size()-previous.Size(), int64(2*changeCount*80))
		} else {
			rewriteCount++
		}
		previous = current
	}
	require.Equal(t, 3, rewriteCount)
	require.ElementsMatch(t, buildSamples((saveCount-1)*changeCount, subjectCount), openLostSamples(t, written.directory).listSubjects())
}

func TestInterruptedAppendLosesNoSavedLostSample(t *testing.T) {
	directory, subjects := t.TempDir(), buildSamples(0, 3)
	require.NoError(t, openLostSamples(t, directory).saveSubjects(subjects[:2]))
	// The beginning of this line would be a valid entry that has expired.
	require.NoError(t, deployment.AppendNodeLog(directory, deployment.LostSamplesFileName, []byte(subjects[0].String()+" 17")))
	restarted := openLostSamples(t, directory)
	require.ElementsMatch(t, subjects[:2], restarted.listSubjects())
	require.NoError(t, restarted.saveSubjects(subjects))
	require.ElementsMatch(t, subjects, openLostSamples(t, directory).listSubjects())
}

func TestFailedSaveOfLostSamplesIsRepeated(t *testing.T) {
	written, subjects := openLostSamples(t, t.TempDir()), buildSamples(0, 2)
	require.NoError(t, written.saveSubjects(subjects[:1]))
	require.NoError(t, os.Remove(filepath.Join(written.directory, deployment.LostSamplesFileName)))
	require.Error(t, written.saveSubjects(subjects))
	require.NoError(t, written.saveSubjects(subjects))
	require.ElementsMatch(t, subjects, openLostSamples(t, written.directory).listSubjects())
}

func BenchmarkSaveLostSamples(b *testing.B) {
	const subjectCount, changeCount = 5000, 50
	written, subjects, index := openLostSamples(b, b.TempDir()), buildSamples(0, 2*subjectCount), 0
	for b.Loop() {
		index = (index + changeCount) % subjectCount
		require.NoError(b, written.saveSubjects(subjects[index:index+subjectCount]))
	}
}
