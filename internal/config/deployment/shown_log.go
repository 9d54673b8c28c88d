package deployment

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

const shownLogFormat = "shown-%04d-%020d"

// ShownLog is the prefix of a committee's log whose payments a client has returned. All of it was in a bucket.
// It is stored as the name of an empty file beside the TrustedCheckpoint, so that processes that share
// the directory never replace a longer prefix with a shorter one.
type ShownLog struct {
	Generation uint32
	Size       uint64
}

// Exceeds reports whether s is of a later generation than other, or is longer.
func (s ShownLog) Exceeds(other ShownLog) bool {
	return s.Generation > other.Generation || s.Generation == other.Generation && s.Size > other.Size
}

func listShownLogs(checkpointDirectory string) (logs []ShownLog, err error) {
	entries, err := os.ReadDir(checkpointDirectory)
	for _, entry := range entries {
		var shown ShownLog
		if _, err := fmt.Sscanf(entry.Name(), shownLogFormat, &shown.Generation, &shown.Size); err == nil {
			logs = append(logs, shown)
		}
	}
	return logs, err
}

func (s ShownLog) getPath(checkpointDirectory string) string {
	return filepath.Join(checkpointDirectory, fmt.Sprintf(shownLogFormat, s.Generation, s.Size))
}

// ReadShownLog returns the newest ShownLog in a gateway directory, or the zero value.
func ReadShownLog(directory string, committee int) (ShownLog, error) {
	logs, err := listShownLogs(GetTrustedCheckpointDirectory(directory, committee))
	if len(logs) == 0 {
		return ShownLog{}, err
	}
	return logs[len(logs)-1], err
}

// WriteShownLog durably adds shown, and deletes the versions that it exceeds.
func WriteShownLog(directory string, committee int, shown ShownLog) error {
	checkpointDirectory := GetTrustedCheckpointDirectory(directory, committee)
	if err := errors.Join(os.WriteFile(shown.getPath(checkpointDirectory), nil, publicFileMode), syncDirectory(checkpointDirectory)); err != nil {
		return err
	}
	logs, err := listShownLogs(checkpointDirectory)
	for _, older := range logs {
		if shown.Exceeds(older) {
			err = errors.Join(err, os.RemoveAll(older.getPath(checkpointDirectory)))
		}
	}
	return err
}
