package deployment

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
)

// listReplicas returns one replica for each letter of families.
func listReplicas(families string) []ReplicaOptions {
	var replicas []ReplicaOptions
	for _, family := range families {
		replicas = append(replicas, ReplicaOptions{Family: string(family), Temperature: 0.5})
	}
	return replicas
}

func initCluster(t *testing.T, options InitOptions) string {
	directory := filepath.Join(t.TempDir(), "parent", "cluster")
	require.NoError(t, Init(directory, options))
	return directory
}

func readTree(t *testing.T, directory string) map[string]string {
	contents := map[string]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		content, _ := os.ReadFile(path)
		contents[path] = string(content)
		return err
	}))
	return contents
}

func TestInitNumbersNodesAcrossCommittees(t *testing.T) {
	directory := initCluster(t, InitOptions{Replicas: listReplicas("abcd"), CommitteeCount: 2, BasePort: 9000})
	nodes, err := LoadNodes(directory)
	require.NoError(t, err)
	require.Len(t, nodes, 8)
	node := nodes[6]
	require.Equal(t, []any{1, 2, "127.0.0.1:9006", "127.0.0.1:9014", 20 * time.Second, 15 * time.Second},
		[]any{node.Committee, node.Replica, node.ListenAddress, node.MetricsAddress, node.Expiry, node.ColdStartWait})
	membership, err := node.Cluster.NewMembership(1)
	require.NoError(t, err)
	require.Equal(t, membership.Keys[2], node.Key.Public())
	require.Equal(t, node.ListenAddress, membership.Replicas[2].Address)
	require.True(t, node.Cluster.Simulated)

	gateway, err := LoadGateway(GetGatewayDirectory(directory))
	require.NoError(t, err)
	require.Equal(t, node.Cluster.ClientKeys[0].PublicKey, gateway.Key.Public())
	_, err = LoadAdmin(GetAdminDirectory(directory))
	require.NoError(t, err)
}

func TestInitWithHostsListensOnAllInterfaces(t *testing.T) {
	nodes, err := LoadNodes(initCluster(t, InitOptions{Replicas: listReplicas("abcd"), Hosts: []string{"east.example", "2001:db8::1"}}))
	require.NoError(t, err)
	require.Equal(t, ":7403", nodes[3].ListenAddress)
	require.Equal(t, "127.0.0.1:7407", nodes[3].MetricsAddress)
	replicas := nodes[0].Cluster.Committees[0].Replicas
	require.Equal(t, []string{"east.example:7402", "[2001:db8::1]:7403"}, []string{replicas[2].Address, replicas[3].Address})
}

func TestInitWithModelSettingsIsNotSimulated(t *testing.T) {
	replicas := listReplicas("abcd")
	for index := range replicas {
		replicas[index].ModelSettings = []byte(replicas[index].Family)
	}
	node, err := LoadNode(GetNodeDirectory(initCluster(t, InitOptions{Replicas: replicas}), 2))
	require.NoError(t, err)
	require.False(t, node.Cluster.Simulated)
	settings, err := ReadSecret(node.GetModelPath())
	require.NoError(t, err)
	require.Equal(t, "c", string(settings))
}

func TestInitRefusesInvalidOptionsAndLeavesNothing(t *testing.T) {
	for expected, options := range map[string]InitOptions{
		"threshold":          {Replicas: listReplicas("aabb")},
		"4 to 64 replicas":   {Replicas: listReplicas("abc")},
		"base port 65530":    {Replicas: listReplicas("abcd"), BasePort: 65530},
		"committee count":    {Replicas: listReplicas("abcd"), CommitteeCount: -1},
		`host "east:80"`:     {Replicas: listReplicas("abcd"), Hosts: []string{"east:80"}},
		`host ""`:            {Replicas: listReplicas("abcd"), Hosts: []string{"east", ""}},
		"5 hosts are listed": {Replicas: listReplicas("abcd"), Hosts: strings.Fields("a b c d e")},
	} {
		directory := filepath.Join(t.TempDir(), "cluster")
		require.ErrorContains(t, Init(directory, options), expected)
		require.NoDirExists(t, directory)
	}
}

func TestInitNeverOverwritesAndRemovesPartialOutput(t *testing.T) {
	options := InitOptions{Replicas: listReplicas("abcd")}
	complete, partial := initCluster(t, options), t.TempDir()
	require.NoError(t, os.Mkdir(GetNodeDirectory(partial, 3), 0o700))
	for _, directory := range []string{complete, partial} {
		before := readTree(t, directory)
		require.ErrorIs(t, Init(directory, options), fs.ErrExist)
		require.Equal(t, before, readTree(t, directory))
	}
}

func TestLoadRefusesSecretsThatOthersCanRead(t *testing.T) {
	directory := initCluster(t, InitOptions{Replicas: listReplicas("abcd")})
	loadAll := func() error {
		if _, err := LoadNodes(directory); err != nil {
			return err
		}
		if _, err := LoadGateway(GetGatewayDirectory(directory)); err != nil {
			return err
		}
		_, err := LoadAdmin(GetAdminDirectory(directory))
		return err
	}
	for _, secret := range []string{"node-1/node.key", "gateway/client.key", "gateway/token", "admin/admin.key"} {
		require.NoError(t, loadAll())
		require.NoError(t, os.Chmod(filepath.Join(directory, secret), 0o640))
		require.ErrorContains(t, loadAll(), secret+" is a secret with mode 0640")
		require.NoError(t, os.Chmod(filepath.Join(directory, secret), 0o600))
	}
}

func TestEveryFileMayStartWithAByteOrderMark(t *testing.T) {
	directory := initCluster(t, InitOptions{Replicas: listReplicas("abcd")})
	store, err := OpenTokenStore(GetGatewayDirectory(directory))
	require.NoError(t, err)
	secret, err := store.AddToken(Token{Name: "intake", Scopes: []Scope{ScopeSubmit}}, false)
	require.NoError(t, err)
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return os.WriteFile(path, append([]byte("\ufeff"), content...), secretFileMode)
	}))

	_, err = LoadNode(GetNodeDirectory(directory, 0))
	require.NoError(t, err)
	_, err = LoadGateway(GetGatewayDirectory(directory))
	require.NoError(t, err)
	_, err = LoadAdmin(GetAdminDirectory(directory))
	require.NoError(t, err)
	_, err = store.FindToken(secret)
	require.NoError(t, err)
}

func TestLoadNodeRefusesTheKeyOfAnotherReplica(t *testing.T) {
	directory := initCluster(t, InitOptions{Replicas: listReplicas("abcd")})
	require.NoError(t, os.Rename(filepath.Join(directory, "node-0/node.key"), filepath.Join(directory, "node-1/node.key")))
	_, err := LoadNode(GetNodeDirectory(directory, 1))
	require.ErrorContains(t, err, "holds the key of replica 0")
}

func TestCreateNodeAndGatewayReturnTheirNewKeys(t *testing.T) {
	directory := initCluster(t, InitOptions{Replicas: listReplicas("abcd")})
	config, err := cluster.Load(GetClusterPath(directory))
	require.NoError(t, err)

	nodeDirectory := filepath.Join(directory, "replacement")
	_, err = CreateNode(nodeDirectory, config, NodeOptions{Replica: 64, ListenAddress: ":1", MetricsAddress: ":2"})
	require.ErrorContains(t, err, "replica 64 is not between 0 and 63")
	interruptedDirectory := filepath.Join(directory, ".replacement.partial")
	require.NoError(t, os.MkdirAll(filepath.Join(interruptedDirectory, "remnant"), 0o700))
	verifierKey, err := CreateNode(nodeDirectory, config, NodeOptions{Replica: 2, ListenAddress: ":1", MetricsAddress: ":2"})
	require.NoError(t, err)
	require.NoDirExists(t, interruptedDirectory)
	_, err = CreateNode(nodeDirectory, config, NodeOptions{Replica: 2, ListenAddress: ":1", MetricsAddress: ":2"})
	require.ErrorIs(t, err, os.ErrExist)
	node, err := LoadNode(nodeDirectory)
	require.NoError(t, err)
	nodeKey, err := cluster.ParseVerifierKey(verifierKey)
	require.NoError(t, err)
	require.Equal(t, nodeKey, node.Key.Public())

	clientKey, err := CreateGateway(filepath.Join(directory, "second"), config)
	require.NoError(t, err)
	gateway, err := LoadGateway(filepath.Join(directory, "second"))
	require.NoError(t, err)
	require.Equal(t, clientKey, gateway.Key.Public())
}

func TestRestrictedTokenHasNoScopeForAnEarlierRelease(t *testing.T) {
	store, err := OpenTokenStore(GetGatewayDirectory(initCluster(t, InitOptions{Replicas: listReplicas("abcd")})))
	require.NoError(t, err)
	scopes := []Scope{ScopeResolve}
	for _, token := range []Token{{Name: "limited", Scopes: scopes, MaxPayoutCents: new(int64(0))}, {Name: "expiring", Scopes: scopes, Expires: time.Now().Add(time.Hour)}} {
		secret, err := store.AddToken(token, false)
		require.NoError(t, err)
		found, err := store.FindToken(secret)
		require.NoError(t, err)
		require.Equal(t, scopes, found.Scopes)
		content, err := os.ReadFile(store.getTokenPath(found.Digest, tokenExtension))
		require.NoError(t, err)
		require.Contains(t, string(content), `"scopes":[]`)
	}
}
