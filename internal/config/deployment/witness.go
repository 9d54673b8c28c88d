package deployment

import (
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
	"github.com/google/renameio/v2"
)

// Witness is the newest state of a committee's log that a client has verified. Readers verify it again.
type Witness struct {
	// Checkpoint is a quorum-signed note. It is empty at the start of a log generation.
	Checkpoint string `json:"checkpoint"`
	// LossAcceptance started the generation. It is absent in generation 0.
	LossAcceptance jsontext.Value `json:"loss_acceptance,omitzero"`
}

// GetWitnessDirectory returns the directory that holds the Witness of a committee. Each version is
// a file whose name sorts by generation and log size, so that processes that share the directory
// never replace a newer version with an older one.
func GetWitnessDirectory(directory string, committee int) string {
	return filepath.Join(directory, fmt.Sprintf("checkpoints-%d", committee))
}

// listWitnessFiles returns the paths of the versions, oldest first.
func listWitnessFiles(witnessDirectory string) (paths []string, err error) {
	entries, err := os.ReadDir(witnessDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), ".json") {
			paths = append(paths, filepath.Join(witnessDirectory, entry.Name()))
		}
	}
	return paths, err
}

// ReadWitness returns the newest Witness in a gateway or admin directory, or the zero value.
func ReadWitness(directory string, committee int) (witness Witness, err error) {
	for missingPath := ""; ; {
		paths, err := listWitnessFiles(GetWitnessDirectory(directory, committee))
		if err != nil || len(paths) == 0 {
			return witness, err
		}
		path := paths[len(paths)-1]
		content, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) && path != missingPath {
			// Another process has written a newer version since the listing.
			missingPath = path
			continue
		}
		if err == nil {
			err = json.Unmarshal(content, &witness)
		}
		return witness, err
	}
}

// ErrNewerWitness means that another process has saved a checkpoint that the caller has not seen.
var ErrNewerWitness = errors.New("another process has saved a newer checkpoint")

// WriteWitness durably adds the version of generation and logSize, and deletes the older ones. The caller
// has proven that witness extends the saved version of previousSize. If another process has extended that
// version too, the error is ErrNewerWitness. The newest version therefore extends all that were ever saved.
func WriteWitness(directory string, committee int, generation uint32, previousSize, logSize uint64, witness Witness) error {
	content, err := json.Marshal(witness)
	if err != nil {
		return err
	}
	witnessDirectory := GetWitnessDirectory(directory, committee)
	if err := os.Mkdir(witnessDirectory, privateDirectoryMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	locked, err := os.Open(witnessDirectory)
	if err != nil {
		return err
	}
	defer locked.Close()
	if err := syscall.Flock(int(locked.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", witnessDirectory, err)
	}
	paths, err := listWitnessFiles(witnessDirectory)
	if err == nil && len(paths) == 0 {
		err = syncDirectory(directory) // The entry of witnessDirectory may be new.
	}
	if err != nil {
		return err
	}
	formatPath := func(size uint64) string {
		return filepath.Join(witnessDirectory, fmt.Sprintf("%04d-%020d.json", generation, size))
	}
	isUnseen := func(path string) bool { return path > formatPath(previousSize) && path <= formatPath(math.MaxUint64) }
	if logSize > previousSize && slices.ContainsFunc(paths, isUnseen) {
		return ErrNewerWitness
	}
	path := formatPath(logSize)
	if err := renameio.WriteFile(path, content, publicFileMode, renameio.WithTempDir(witnessDirectory)); err != nil {
		return err
	}
	if err := locked.Sync(); err != nil {
		return err
	}
	for _, older := range paths {
		if older < path {
			err = errors.Join(err, os.RemoveAll(older))
		}
	}
	return err
}
