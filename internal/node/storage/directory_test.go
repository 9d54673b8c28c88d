package storage

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

var testIdentity = Identity{ClusterID: "alpha", CommitteeCount: 2, Committee: 1, Replica: 3, PublicKey: []byte{1, 2, 3}}

func describeFiles(t *testing.T, root string) (files []string) {
	require.NoError(t, filepath.Walk(root, func(path string, information fs.FileInfo, err error) error {
		if err == nil {
			files = append(files, fmt.Sprint(path, information.Size(), information.ModTime()))
		}
		return err
	}))
	return files
}

func createDirectory(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "node", "data")
	directory, err := OpenDirectory(path, testIdentity)
	require.NoError(t, err)
	commitBatches(t, directory.Store, 0, 3)
	require.NoError(t, directory.Close())
	return path
}

func requireRefusal(t *testing.T, path string, identity Identity, expectedMessage string) {
	t.Helper()
	before := describeFiles(t, path)
	_, err := OpenDirectory(path, identity)
	require.ErrorContains(t, err, expectedMessage)
	require.ErrorContains(t, err, path)
	require.Equal(t, before, describeFiles(t, path))
}

func TestOpenRefusesAnotherIdentity(t *testing.T) {
	path := createDirectory(t)
	for expectedMessage, edit := range map[string]func(*Identity){
		"belongs to cluster alpha, not cluster beta":         func(i *Identity) { i.ClusterID = "beta" },
		"committee count 2, but cluster.json has 8":          func(i *Identity) { i.CommitteeCount = 8 },
		"belongs to replica 3 of committee 1, not replica 4": func(i *Identity) { i.Replica = 4 },
		"not replica 3 of committee 0":                       func(i *Identity) { i.Committee = 0 },
		"restore the original cluster.json":                  func(i *Identity) { i.GenesisDigest = "other" },
	} {
		identity := testIdentity
		edit(&identity)
		requireRefusal(t, path, identity, expectedMessage)
	}
	directory, err := OpenDirectory(path, testIdentity)
	require.NoError(t, err)
	defer directory.Close()
	count, err := countBatches(t, directory.Store)
	require.NoError(t, err)
	require.Equal(t, 3, count)
	require.DirExists(t, directory.RationalePath)
}

func TestOpenRefusesLockedDirectory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	directory, err := OpenDirectory(path, testIdentity)
	require.NoError(t, err)
	defer directory.Close()
	requireRefusal(t, path, testIdentity, "is locked by another running node")
}

func TestOpenRefusesInvalidIdentityFile(t *testing.T) {
	path := createDirectory(t)
	identityPath := filepath.Join(path, identityName)
	require.NoError(t, os.WriteFile(identityPath, []byte(`{"version":4}`), 0o600))
	requireRefusal(t, path, testIdentity, "has format version 4")
	require.NoError(t, os.WriteFile(identityPath, []byte(`{"vers`), 0o600))
	requireRefusal(t, path, testIdentity, "has no valid identity.json")
	require.NoError(t, os.Remove(identityPath))
	requireRefusal(t, path, testIdentity, "has no valid identity.json")
}

func TestOnlyMigrationOpensFormat1(t *testing.T) {
	path := createDirectory(t)
	format1 := `{"version":1,"cluster_id":"alpha","committee_count":2,"committee":1,"replica":3,"public_key":"AQID"}`
	require.NoError(t, os.WriteFile(filepath.Join(path, identityName), []byte(format1), 0o600))
	identity := testIdentity
	identity.GenesisDigest = "digest"
	requireRefusal(t, path, identity, ErrFormat1.Error())

	_, err := OpenFormat1Directory(path, Identity{ClusterID: "beta"})
	require.ErrorContains(t, err, "belongs to cluster alpha")
	directory, err := OpenFormat1Directory(path, identity)
	require.NoError(t, err)
	require.NoError(t, directory.Close())
	_, err = OpenDirectory(path, identity)
	require.ErrorIs(t, err, ErrFormat1)

	require.NoError(t, WriteIdentity(path, identity))
	directory, err = OpenDirectory(path, identity)
	require.NoError(t, err)
	require.NoError(t, directory.Close())
}
