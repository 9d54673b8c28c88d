package deployment

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// TrustedCheckpoint is the newest state of a committee's log that a client has verified. Readers verify it again.
type TrustedCheckpoint struct {
	// Checkpoint is a quorum-signed note. It is empty at the start of a log generation.
	Checkpoint string `json:"checkpoint"`
	// LossAcceptance started the generation. It is absent in generation 0.
	LossAcceptance jsontext.Value `json:"loss_acceptance,omitzero"`
}

// GetTrustedCheckpointDirectory returns the directory that holds the TrustedCheckpoint of a committee. Each version is
// a file whose name sorts by generation and log size, so that processes that share the directory
// never replace a newer version with an older one.
func GetTrustedCheckpointDirectory(directory string, committee int) string {
	return filepath.Join(directory, fmt.Sprintf("checkpoints-%d", committee))
}

// listTrustedCheckpointFiles returns the paths of the versions, oldest first.
func listTrustedCheckpointFiles(checkpointDirectory string) (paths []string, err error) {
	entries, err := os.ReadDir(checkpointDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), ".json") {
			paths = append(paths, filepath.Join(checkpointDirectory, entry.Name()))
		}
	}
	return paths, err
}

// ReadTrustedCheckpoint returns the newest TrustedCheckpoint in a gateway or admin directory, or the zero value.
func ReadTrustedCheckpoint(directory string, committee int) (trusted TrustedCheckpoint, err error) {
	for missingPath := ""; ; {
		paths, err := listTrustedCheckpointFiles(GetTrustedCheckpointDirectory(directory, committee))
		if err != nil || len(paths) == 0 {
			return trusted, err
		}
		path := paths[len(paths)-1]
		content, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) && path != missingPath {
			// Another process has written a newer version since the listing.
			missingPath = path
			continue
		}
		if err == nil {
			err = json.Unmarshal(content, &trusted)
		}
		return trusted, err
	}
}

// ErrNewerTrustedCheckpoint means that another process has saved a checkpoint that the caller has not seen.
var ErrNewerTrustedCheckpoint = errors.New("another process has saved a newer checkpoint")

// WriteTrustedCheckpoint durably adds the version of generation and logSize, and deletes the older ones. The caller
// has proven that trusted extends the saved version of previousSize. If another process has extended that
// version too, the error is ErrNewerTrustedCheckpoint. The newest version therefore extends all that were ever saved.
func WriteTrustedCheckpoint(directory string, committee int, generation uint32, previousSize, logSize uint64, trusted TrustedCheckpoint) error {
	content, err := json.Marshal(trusted)
	if err != nil {
		return err
	}
	checkpointDirectory := GetTrustedCheckpointDirectory(directory, committee)
	if err := os.Mkdir(checkpointDirectory, privateDirectoryMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	opened, err := os.Open(checkpointDirectory)
	if err != nil {
		return err
	}
	defer opened.Close()
	// This excludes only the writers of earlier releases, which lock the directory exclusively.
	if err := syscall.Flock(int(opened.Fd()), syscall.LOCK_SH); err != nil {
		return fmt.Errorf("lock %s: %w", checkpointDirectory, err)
	}
	formatPath := func(size uint64) string {
		return filepath.Join(checkpointDirectory, fmt.Sprintf("%04d-%020d.json", generation, size))
	}
	isUnseen := func(path string) bool { return path > formatPath(previousSize) && path <= formatPath(math.MaxUint64) }
	var paths []string
	path := formatPath(logSize)
	err = writeFileIf(path, content, func() (err error) {
		switch paths, err = listTrustedCheckpointFiles(checkpointDirectory); {
		case err == nil && len(paths) == 0:
			return syncDirectory(directory) // The entry of checkpointDirectory may be new.
		case err == nil && logSize > previousSize && slices.ContainsFunc(paths, isUnseen):
			return ErrNewerTrustedCheckpoint
		}
		return err
	})
	// The writer of a newer version may be paused before its own sync.
	if err = cmp.Or(opened.Sync(), err); err != nil {
		return err
	}
	for _, older := range paths {
		if older < path {
			err = errors.Join(err, os.RemoveAll(older))
		}
	}
	return err
}
