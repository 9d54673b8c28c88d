package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorvane/quorate/internal/core/kv"
)

const (
	lockName      = "LOCK"
	storeName     = "store"
	rationaleName = "rationales"

	// Without cgo, Pebble's memory is on the Go heap, where the garbage collector can double it.
	storeCacheBytes    = 192 << 20
	storeMemtableBytes = 32 << 20

	storeRepairInstruction = "if the other nodes are ready, move this directory away and restart the node, which then recovers from its peers; " +
		`otherwise keep it, and follow "Restore the whole cluster" in docs/guides/runbooks.md`

	// storeValueLogPrefixes selects archive entries and snapshots, and the blocks that format 2 kept here.
	storeValueLogPrefixes = "Babs"
)

// Directory is a node's locked data directory.
type Directory struct {
	Store kv.LoggedStore
	// RationalePath is the subdirectory that belongs to the rationale service.
	RationalePath string

	database *Database
	log      *blockLog
	lock     io.Closer
}

// OpenDirectory locks the data directory at path, and creates it if it does not exist. It
// changes nothing in a directory that is locked or was created with another identity.
func OpenDirectory(path string, identity Identity) (*Directory, error) {
	return Environment{}.OpenDirectory(path, identity)
}

// OpenDirectory is the package-level OpenDirectory in the environment e.
func (e Environment) OpenDirectory(path string, identity Identity) (*Directory, error) {
	return e.openDirectory(path, identity, nil)
}

// OpenFormat1Directory is OpenDirectory for the migration, which must end with WriteIdentity. It
// also opens a directory of format 1.
func OpenFormat1Directory(path string, identity Identity) (*Directory, error) {
	return Environment{}.openDirectory(path, identity, ErrFormat1)
}

// openDirectory ignores an identity check that fails with toleratedError.
func (e Environment) openDirectory(path string, identity Identity, toleratedError error) (*Directory, error) {
	e = e.WithDefaults()
	// Taking the lock writes a file, so the identity is checked before and again after.
	if _, err := checkIdentity(e.FileSystem, path, identity); err != nil && !errors.Is(err, toleratedError) {
		return nil, err
	}
	if err := CreateDirectory(e.FileSystem, path); err != nil {
		return nil, fmt.Errorf("create data directory %s: %w", path, err)
	}
	lock, err := e.FileSystem.Lock(filepath.Join(path, lockName))
	if _, isOpenError := errors.AsType[*fs.PathError](err); isOpenError {
		return nil, fmt.Errorf("lock data directory %s: %w", path, err)
	} else if err != nil {
		return nil, fmt.Errorf("data directory %s is locked by another running node: %w", path, err)
	}
	directory := &Directory{RationalePath: filepath.Join(path, rationaleName), lock: lock}
	if err := directory.openContents(e, path, identity, toleratedError); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return directory, nil
}

func (d *Directory) openContents(environment Environment, path string, identity Identity, toleratedError error) error {
	fileSystem := environment.FileSystem
	needsIdentity, err := checkIdentity(fileSystem, path, identity)
	if err != nil && !errors.Is(err, toleratedError) {
		return err
	}
	if needsIdentity {
		if err := writeIdentity(fileSystem, path, identity); err != nil {
			return fmt.Errorf("initialize data directory %s: %w", path, err)
		}
	}
	storePath := filepath.Join(path, storeName)
	if err := errors.Join(finishQuarantine(fileSystem, storePath), CreateDirectory(fileSystem, d.RationalePath)); err != nil {
		return fmt.Errorf("initialize data directory %s: %w", path, err)
	}
	return d.openStore(environment, storePath)
}

func (d *Directory) openStore(environment Environment, storePath string) (err error) {
	if err := createStoreDirectory(environment.FileSystem, storePath); err != nil {
		return fmt.Errorf("initialize %s: %w", storePath, err)
	}
	if d.log, err = openBlockLog(environment, storePath); err != nil {
		return err
	}
	d.database, err = OpenDatabase(storePath, DatabaseOptions{
		Environment:       environment,
		CacheBytes:        storeCacheBytes,
		MemtableBytes:     storeMemtableBytes,
		ValueLogPrefixes:  storeValueLogPrefixes,
		RepairInstruction: storeRepairInstruction,
		SyncPredecessor:   d.log.Sync,
	})
	if err != nil {
		return errors.Join(err, d.log.Close())
	}
	d.Store = loggedStore{d.database, d.log}
	return nil
}

type loggedStore struct {
	*Database
	log *blockLog
}

func (s loggedStore) GetLog() kv.Store { return s.log }

// Close closes the store and releases the lock.
func (d *Directory) Close() error {
	return errors.Join(d.closeStore(), d.lock.Close())
}

func (d *Directory) closeStore() error { return errors.Join(d.database.Close(), d.log.Close()) }

// CreateDirectory creates path and its missing ancestors, and makes their entries durable. It
// syncs the parent of an existing path too, because a previous process may have crashed first.
func CreateDirectory(fileSystem vfs.FS, path string) error {
	parent := filepath.Dir(filepath.Clean(path))
	if _, err := fileSystem.Stat(parent); errors.Is(err, fs.ErrNotExist) {
		if err := CreateDirectory(fileSystem, parent); err != nil {
			return err
		}
	}
	_, statErr := fileSystem.Stat(path)
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	err := SyncDirectory(fileSystem, parent)
	if statErr == nil && errors.Is(err, fs.ErrPermission) {
		return nil // An administrator has created path, in a parent that this user may only traverse.
	}
	return err
}

// SyncDirectory makes the entries of the directory path durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func containsData(fileSystem vfs.FS, path string) bool {
	names, _ := fileSystem.List(path)
	return slices.Contains(names, storeName) || slices.Contains(names, rationaleName)
}
