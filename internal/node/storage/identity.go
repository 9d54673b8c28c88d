package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

const (
	identityName = "identity.json"
	// formatVersion covers the layout of the data directory and the rows of its store.
	formatVersion = 1
)

// Identity names the only node that may open a data directory.
type Identity struct {
	ClusterID      string `json:"cluster_id"`
	CommitteeCount int    `json:"committee_count"`
	Committee      int    `json:"committee"`
	Replica        int    `json:"replica"`
	PublicKey      []byte `json:"public_key"`
}

type identityFile struct {
	Version int `json:"version"`
	Identity
}

// checkIdentity reports whether the directory path has an identity file, and returns an error
// unless the directory is unused or belongs to expected.
func checkIdentity(fileSystem vfs.FS, path string, expected Identity) (exists bool, err error) {
	stored, err := readIdentity(fileSystem, filepath.Join(path, identityName))
	switch {
	case errors.Is(err, fs.ErrNotExist) && !containsData(fileSystem, path):
		return false, nil
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrCorrupt):
		err = fmt.Errorf("has no valid %s; move the directory away and restart the node, which then recovers from its peers: %w", identityName, err)
	case err != nil:
		err = fmt.Errorf("is not readable: %w", err)
	case stored.Version != formatVersion:
		err = fmt.Errorf("has format version %d; this binary reads version %d", stored.Version, formatVersion)
	case stored.ClusterID != expected.ClusterID:
		err = fmt.Errorf("belongs to cluster %s, not cluster %s", stored.ClusterID, expected.ClusterID)
	case stored.CommitteeCount != expected.CommitteeCount:
		err = fmt.Errorf("was written with committee count %d, but cluster.json has %d", stored.CommitteeCount, expected.CommitteeCount)
	case stored.Committee != expected.Committee || stored.Replica != expected.Replica:
		err = fmt.Errorf("belongs to replica %d of committee %d, not replica %d of committee %d",
			stored.Replica, stored.Committee, expected.Replica, expected.Committee)
	case !bytes.Equal(stored.PublicKey, expected.PublicKey):
		err = fmt.Errorf("was written with another key of replica %d; a replacement replica must start with an empty data directory", stored.Replica)
	default:
		return true, nil
	}
	return true, fmt.Errorf("data directory %s %w", path, err)
}

func readIdentity(fileSystem vfs.FS, path string) (stored identityFile, err error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return stored, err
	}
	defer file.Close()
	encoded, err := io.ReadAll(file)
	if err != nil {
		return stored, err
	}
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return stored, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return stored, nil
}

// writeIdentity creates the identity file atomically and durably.
func writeIdentity(fileSystem vfs.FS, path string, identity Identity) error {
	encoded, err := json.Marshal(identityFile{formatVersion, identity}, jsontext.WithIndent("  "))
	if err != nil {
		return err
	}
	temporaryPath := filepath.Join(path, identityName+".tmp")
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(append(encoded, '\n'))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, filepath.Join(path, identityName)); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, path)
}
