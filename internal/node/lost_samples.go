package node

import (
	"cmp"
	"maps"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/config/deployment"
)

// lostSampleLifetime ends the entries of ballots that were closed while the node was stopped.
const lostSampleLifetime = 30 * 24 * time.Hour

// lostSamplesFile is deployment.LostSamplesFileName in directory.
type lostSamplesFile struct {
	directory  string
	entryTimes map[claim.Digest]time.Time
}

// readLostSamples returns a file without entries beside an error.
func readLostSamples(directory string) (*lostSamplesFile, error) {
	entryTimes, err := deployment.ReadNodeState[map[claim.Digest]time.Time](directory, deployment.LostSamplesFileName)
	file := &lostSamplesFile{directory: directory}
	if entryTimes != nil {
		file.entryTimes = *entryTimes
		maps.DeleteFunc(file.entryTimes, func(_ claim.Digest, entryTime time.Time) bool { return time.Since(entryTime) > lostSampleLifetime })
	}
	return file, err
}

func (f *lostSamplesFile) saveSubjects(subjects []claim.Digest) error {
	entryTimes := map[claim.Digest]time.Time{}
	for _, subject := range subjects {
		entryTimes[subject] = cmp.Or(f.entryTimes[subject], time.Now().UTC().Truncate(time.Second))
	}
	f.entryTimes = entryTimes
	return deployment.WriteNodeState(f.directory, deployment.LostSamplesFileName, entryTimes)
}
