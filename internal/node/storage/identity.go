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

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/kv"
)

const (
	identityName = "identity.json"
	// formatVersion covers the layout of the data directory and the rows of its store. Version 2 lacks the
	// block log. It gets the current version before the replica moves its blocks there.
	formatVersion = 3
)

// ErrFormat1 means that the data directory belongs to this node but needs the migration to the
// current format. OpenDirectory has changed nothing in it.
var ErrFormat1 = errors.New("has format version 1")

// Identity names the only replica that may open a data directory. Its key may change.
type Identity struct {
	ClusterID      string `json:"cluster_id"`
	CommitteeCount int    `json:"committee_count"`
	Committee      int    `json:"committee"`
	Replica        int    `json:"replica"`
	PublicKey      []byte `json:"public_key"`
	// GenesisDigest is the result of cluster.Config.ComputeGenesisDigest.
	GenesisDigest string `json:"genesis_digest"`
}

// NewIdentity returns the identity of the replica that holds publicKey.
func NewIdentity(config *cluster.Config, committee, replica int, publicKey []byte) (Identity, error) {
	genesisDigest, err := config.ComputeGenesisDigest()
	return Identity{
		ClusterID: config.ID, CommitteeCount: len(config.Committees), Committee: committee, Replica: replica,
		PublicKey: publicKey, GenesisDigest: genesisDigest,
	}, err
}

type identityFile struct {
	Version int `json:"version"`
	Identity
}

// checkIdentity reports whether the directory path is unused, of format 2 or of an earlier key, and returns an error
// unless the directory is unused or belongs to expected.
func checkIdentity(fileSystem vfs.FS, path string, expected Identity) (needsIdentity bool, err error) {
	stored, err := readIdentity(fileSystem, filepath.Join(path, identityName))
	// No row depends on the key, because each signature is checked against the keys of its own epoch.
	hasSameKey := bytes.Equal(stored.PublicKey, expected.PublicKey)
	switch {
	case errors.Is(err, fs.ErrNotExist) && !containsData(fileSystem, path):
		return true, nil
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrCorrupt):
		err = fmt.Errorf("has no valid %s; %s: %w", identityName, storeRepairInstruction, err)
	case err != nil:
		err = fmt.Errorf("is not readable: %w", err)
	case stored.Version < 1 || stored.Version > formatVersion:
		err = fmt.Errorf("has format version %d; this binary reads version %d", stored.Version, formatVersion)
	case stored.ClusterID != expected.ClusterID:
		err = fmt.Errorf("belongs to cluster %s, not cluster %s", stored.ClusterID, expected.ClusterID)
	case stored.CommitteeCount != expected.CommitteeCount:
		err = fmt.Errorf("was written with committee count %d, but cluster.json has %d", stored.CommitteeCount, expected.CommitteeCount)
	case stored.Committee != expected.Committee || stored.Replica != expected.Replica:
		err = fmt.Errorf("belongs to replica %d of committee %d, not replica %d of committee %d",
			stored.Replica, stored.Committee, expected.Replica, expected.Committee)
	case stored.Version == 1 && !hasSameKey:
		err = fmt.Errorf("has format version 1 and was written with another key of replica %d; upgrade it with that key first", stored.Replica)
	case stored.Version == 1:
		err = ErrFormat1
	case stored.GenesisDigest == unboundGenesis:
		return true, nil
	case stored.GenesisDigest != expected.GenesisDigest:
		err = fmt.Errorf("was written under a cluster.json with genesis digest %.16s, but this cluster.json has %.16s; "+
			"restore the original cluster.json, and change the policy or the keys with `quorate admin`", stored.GenesisDigest, expected.GenesisDigest)
	default:
		return stored.Version != formatVersion || !hasSameKey, nil
	}
	return false, fmt.Errorf("data directory %s %w", path, err)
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

// WriteIdentity marks the directory path as being in the current format. It is the last step of a
// migration, and is atomic and durable.
func WriteIdentity(path string, identity Identity) error {
	return writeIdentity(Environment{}.WithDefaults().FileSystem, path, identity)
}

// unboundGenesis replaces the genesis digest of a directory that any cluster.json of its cluster may open.
const unboundGenesis = "unbound"

// UnbindGenesisIfEmpty lets the next OpenDirectory have another genesis digest than identity, if the store has no row.
// The caller must write nothing afterwards.
func (d *Directory) UnbindGenesisIfEmpty(identity Identity) error {
	for _, store := range []kv.Store{d.Store, d.log} {
		hasRows := false
		if err := store.Scan(firstUserKey, []byte{0xff}, func(_, _ []byte) bool {
			hasRows = true
			return false
		}); err != nil || hasRows {
			return err
		}
	}
	identity.GenesisDigest = unboundGenesis
	return writeIdentity(d.database.options.FileSystem, filepath.Dir(d.database.path), identity)
}

// writeIdentity creates the identity file atomically and durably.
func writeIdentity(fileSystem vfs.FS, path string, identity Identity) error {
	encoded, err := json.Marshal(identityFile{formatVersion, identity}, jsontext.WithIndent("  "))
	if err != nil {
		return err
	}
	return replaceFile(fileSystem, filepath.Join(path, identityName), func(vfs.File) (string, error) { return string(encoded) + "\n", nil })
}

// replaceFile atomically and durably writes what buildContent returns for the new file.
func replaceFile(fileSystem vfs.FS, path string, buildContent func(vfs.File) (string, error)) error {
	file, err := fileSystem.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	content, err := buildContent(file)
	if err == nil {
		_, err = file.Write([]byte(content))
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(path+".tmp", path); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, filepath.Dir(path))
}
