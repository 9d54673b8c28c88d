package deployment

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"github.com/go-json-experiment/json"
	"github.com/google/renameio/v2"

	"github.com/lorvane/quorate/internal/protocol/checkpoint"
)

// A node keeps these files beside its key, so that they outlast a restore of its data directory.
const (
	// FirstStartFileName marks a node of a new cluster that has never started, and so has lost no data.
	FirstStartFileName = "first-start"
	// NodeTrustedCheckpointFileName holds a NodeTrustedCheckpoint.
	NodeTrustedCheckpointFileName = "witness.json"
	// EndorsedLossFileName holds the last loss acceptance that the node has endorsed.
	EndorsedLossFileName = "endorsed-loss.json"
	// LostSamplesFileName is a log of the subjects on which the node must not approve after a restart.
	LostSamplesFileName = "lost-samples.log"
)

// NodeTrustedCheckpoint is what a node knows to be certified, whatever its data directory holds.
type NodeTrustedCheckpoint struct {
	TrustedCheckpoint
	// RevokedClientKeys holds the public keys whose revocation the node has executed.
	RevokedClientKeys [][]byte `json:"revoked_client_keys,omitempty"`
	// Archives holds the URLs of the buckets, as of the last time at which the node was ready.
	Archives []string `json:"archives,omitempty"`
	// Sequence increases with each write. The store receives it first, so a store with a lower one was rolled back.
	Sequence uint64 `json:"sequence,omitzero"`
}

// GetArchives returns Archives, or defaultURLs if w is nil or has none.
func (w *NodeTrustedCheckpoint) GetArchives(defaultURLs []string) []string {
	if w == nil || len(w.Archives) == 0 {
		return defaultURLs
	}
	return w.Archives
}

// ListLaterArchives returns Archives if w is beyond the log of logSize records in generation, whose own buckets are
// otherwise the newer ones. listedLogSize is the size of w's log, or math.MaxUint64 if that is of a later generation.
func (w *NodeTrustedCheckpoint) ListLaterArchives(generation uint32, logSize uint64) (urls []string, listedLogSize uint64) {
	if w == nil {
		return nil, 0
	}
	// Neither result is verified, and each only adds a bucket that must be read.
	trusted, _ := checkpoint.ParseUnverified([]byte(w.Checkpoint))
	if acceptance, err := checkpoint.ParseLossAcceptance(w.LossAcceptance); err == nil {
		trusted.Generation = acceptance.Generation
	}
	switch {
	case trusted.Generation > generation:
		return w.Archives, math.MaxUint64
	case trusted.Generation == generation && trusted.Size > logSize:
		return w.Archives, trusted.Size
	}
	return nil, 0
}

// ConsumeFirstStart reports whether it has durably deleted FirstStartFileName. A file that cannot be
// deleted proves nothing, because every earlier start has left it too.
func ConsumeFirstStart(directory string) bool {
	return os.Remove(filepath.Join(directory, FirstStartFileName)) == nil && syncDirectory(directory) == nil
}

// ReadNodeState decodes the JSON file fileName of a node directory. It returns nil if there is none.
func ReadNodeState[T any](directory, fileName string) (state *T, err error) {
	path := filepath.Join(directory, fileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(content, &state); err != nil {
		return nil, fmt.Errorf("%s is corrupt; if the other nodes are ready, delete it and restart the node: %w", path, err)
	}
	return state, nil
}

// WriteNodeState atomically and durably replaces what ReadNodeState returns.
func WriteNodeState(directory, fileName string, state any) error {
	content, err := json.Marshal(state)
	if err != nil {
		return err
	}
	return replaceFileDurably(filepath.Join(directory, fileName), append(content, '\n'))
}

// ReadNodeLog returns the whole lines of the file fileName of a node directory, because a crash can interrupt AppendNodeLog.
func ReadNodeLog(directory, fileName string) (lines []byte, err error) {
	if lines, err = os.ReadFile(filepath.Join(directory, fileName)); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return lines[:bytes.LastIndexByte(lines, '\n')+1], err
}

// ReplaceNodeLog atomically and durably replaces what ReadNodeLog returns.
func ReplaceNodeLog(directory, fileName string, lines []byte) error {
	return replaceFileDurably(filepath.Join(directory, fileName), lines)
}

// AppendNodeLog durably extends a file that ReplaceNodeLog has written.
func AppendNodeLog(directory, fileName string, lines []byte) error {
	file, err := os.OpenFile(filepath.Join(directory, fileName), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
	return errors.Join(err, file.Sync(), file.Close())
}

// CheckWritable writes a temporary file in directory as WriteNodeState would, and deletes it.
func CheckWritable(directory string) error {
	const fileName = ".write-check"
	if err := WriteNodeState(directory, fileName, NodeTrustedCheckpoint{}); err != nil {
		return err
	}
	return os.Remove(filepath.Join(directory, fileName))
}

func replaceFileDurably(path string, content []byte) error {
	if err := renameio.WriteFile(path, content, publicFileMode, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}
