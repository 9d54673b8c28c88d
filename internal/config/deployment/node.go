package deployment

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/textdecoding"
)

// DefaultExpiry is how long after admission a node keeps waiting for the votes on an attempt.
const DefaultExpiry = 20 * time.Second

// DefaultColdStartWait is how long a node waits for all peers when none of them is running yet.
const DefaultColdStartWait = 15 * time.Second

// DefaultEvictionDelay is the age from which a node may delete a claim that the archive holds.
const DefaultEvictionDelay = time.Hour

const nodeFormatVersion = 1

// NodeConfig is the content of a node directory.
type NodeConfig struct {
	Directory      string
	Cluster        *cluster.Config
	Committee      int
	Replica        int
	Key            ed25519.PrivateKey
	ListenAddress  string
	MetricsAddress string
	// PeerAddresses overrides the addresses in cluster.json, by replica index.
	PeerAddresses map[int]string
	Expiry        time.Duration
	ColdStartWait time.Duration
	EvictionDelay time.Duration
}

// GetModelPath returns the path of the node's model.json, which need not exist.
func (c *NodeConfig) GetModelPath() string { return filepath.Join(c.Directory, ModelFileName) }

// nodeFile is the format of node.json.
type nodeFile struct {
	Version        int            `json:"version"`
	Committee      int            `json:"committee"`
	Replica        int            `json:"replica"`
	ListenAddress  string         `json:"listen_address"`
	MetricsAddress string         `json:"metrics_address"`
	PeerAddresses  map[int]string `json:"peer_addresses,omitempty"`
	Expiry         string         `json:"expiry"`
	ColdStartWait  string         `json:"cold_start_wait,omitzero"`
	EvictionDelay  string         `json:"eviction_delay,omitzero"`
}

// NodeOptions describes a node directory to create.
type NodeOptions struct {
	Committee      int
	Replica        int
	ListenAddress  string
	MetricsAddress string
	PeerAddresses  map[int]string
	// Expiry defaults to DefaultExpiry, and EvictionDelay to DefaultEvictionDelay.
	Expiry, EvictionDelay time.Duration
	// ModelSettings is the content of model.json. Without it the file is not written.
	ModelSettings []byte
	// PublicKey is the key that the node's own machine made. With it, CreateNode generates no key.
	PublicKey ed25519.PublicKey
}

// CreateNode writes a node directory with a new key and returns the key in verifier format.
// The node can join once an admin command has made that key the key of options.Replica.
func CreateNode(directory string, config *cluster.Config, options NodeOptions) (verifierKey string, err error) {
	key := newRoleKey(options.PublicKey)
	verifierKey, err = cluster.FormatVerifierKey(options.Replica, key.public)
	if err != nil {
		return "", err
	}
	// An interrupted call leaves no directory, so that the command can be repeated.
	parent, name := filepath.Split(filepath.Clean(directory))
	partialDirectory := filepath.Join(parent, "."+name+".partial")
	var writer treeWriter
	writer.recordError(os.RemoveAll(partialDirectory))
	writer.createNodeDirectory(partialDirectory, config, key.private, options)
	if err := writer.finishTree(); err != nil {
		return "", err
	}
	if err := os.Rename(partialDirectory, directory); err != nil {
		return "", errors.Join(err, os.RemoveAll(partialDirectory))
	}
	return verifierKey, syncDirectory(filepath.Dir(partialDirectory))
}

func (w *treeWriter) createNodeDirectory(directory string, config *cluster.Config, key ed25519.PrivateKey, options NodeOptions) {
	file := nodeFile{
		Version:        nodeFormatVersion,
		Committee:      options.Committee,
		Replica:        options.Replica,
		ListenAddress:  options.ListenAddress,
		MetricsAddress: options.MetricsAddress,
		PeerAddresses:  options.PeerAddresses,
		Expiry:         cmp.Or(options.Expiry, DefaultExpiry).String(),
	}
	if options.EvictionDelay != 0 {
		file.EvictionDelay = options.EvictionDelay.String()
	}
	_, err := file.toConfig(config)
	w.recordError(err)
	content, err := json.Marshal(file, json.Deterministic(true), jsontext.WithIndent("  "))
	w.recordError(err)

	w.createDirectory(directory, privateDirectoryMode)
	w.createClusterFile(directory, config)
	w.createSecrets(directory, nodeKeyFileName, key)
	w.createFile(filepath.Join(directory, NodeFileName), append(content, '\n'), publicFileMode)
	if options.ModelSettings != nil {
		w.createFile(filepath.Join(directory, ModelFileName), options.ModelSettings, secretFileMode)
	}
}

func readNodeFile(directory string) (file nodeFile, err error) {
	path := filepath.Join(directory, NodeFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return file, fmt.Errorf("%s is not a node directory: %w", directory, err)
	}
	if err := json.Unmarshal(textdecoding.DecodeBytes(content), &file, json.RejectUnknownMembers(true)); err != nil {
		return file, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

// ReadListenAddress returns the listen_address of a node directory, which need not hold its key.
func ReadListenAddress(directory string) (string, error) {
	file, err := readNodeFile(directory)
	return file.ListenAddress, err
}

// ReadReplicaIndex returns the replica of a node directory, which need not hold its key.
func ReadReplicaIndex(directory string) (int, error) {
	file, err := readNodeFile(directory)
	return file.Replica, err
}

// LoadNode reads and validates a node directory.
func LoadNode(directory string) (*NodeConfig, error) {
	file, err := readNodeFile(directory)
	if err != nil {
		return nil, err
	}
	clusterConfig, err := cluster.Load(GetClusterPath(directory))
	if err != nil {
		return nil, err
	}
	config, err := file.toConfig(clusterConfig)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(directory, NodeFileName), err)
	}
	config.Directory = directory
	if config.Key, err = readKey(filepath.Join(directory, nodeKeyFileName)); err != nil {
		return nil, err
	}
	return config, checkKeyOwner(config)
}

// checkKeyOwner refuses the genesis key of another replica. A key that cluster.json does not
// list is valid, because a replacement's key is in the log.
func checkKeyOwner(config *NodeConfig) error {
	for committee := range config.Cluster.Committees {
		membership, err := config.Cluster.NewMembership(committee)
		if err != nil {
			return err
		}
		owner, found := membership.FindReplica(signing.GetPublicKey(config.Key))
		if found && (committee != config.Committee || owner != config.Replica) {
			return fmt.Errorf("%s holds the key of replica %d of committee %d, but its %s names replica %d of committee %d",
				config.Directory, owner, committee, NodeFileName, config.Replica, config.Committee)
		}
	}
	return nil
}

func (f nodeFile) toConfig(clusterConfig *cluster.Config) (*NodeConfig, error) {
	if f.Version != nodeFormatVersion {
		return nil, fmt.Errorf("version is %d; this release reads version %d", f.Version, nodeFormatVersion)
	}
	if _, err := clusterConfig.NewMembership(f.Committee); err != nil {
		return nil, err
	}
	if f.Replica < 0 || f.Replica >= cluster.MaxReplicaCount {
		return nil, fmt.Errorf("replica %d is not between 0 and %d", f.Replica, cluster.MaxReplicaCount-1)
	}
	addresses := map[string]string{"listen_address": f.ListenAddress, "metrics_address": f.MetricsAddress}
	for peer, address := range f.PeerAddresses {
		if peer < 0 || peer >= cluster.MaxReplicaCount {
			return nil, fmt.Errorf("peer_addresses names replica %d, which is not between 0 and %d", peer, cluster.MaxReplicaCount-1)
		}
		addresses[fmt.Sprintf("peer_addresses[%d]", peer)] = address
	}
	for field, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("%s %q is not HOST:PORT", field, address)
		}
	}
	expiry, err := time.ParseDuration(f.Expiry)
	if err != nil || expiry <= 0 {
		return nil, fmt.Errorf("expiry %q is not a positive duration such as 20s", f.Expiry)
	}
	coldStartWait, err := time.ParseDuration(cmp.Or(f.ColdStartWait, DefaultColdStartWait.String()))
	if err != nil || coldStartWait <= 0 {
		return nil, fmt.Errorf("cold_start_wait %q is not a positive duration such as 15s", f.ColdStartWait)
	}
	evictionDelay, err := time.ParseDuration(cmp.Or(f.EvictionDelay, DefaultEvictionDelay.String()))
	if err != nil || evictionDelay < time.Second {
		return nil, fmt.Errorf("eviction_delay %q is not a duration of at least 1s, such as 24h", f.EvictionDelay)
	}
	return &NodeConfig{
		EvictionDelay:  evictionDelay,
		Cluster:        clusterConfig,
		Committee:      f.Committee,
		Replica:        f.Replica,
		ListenAddress:  f.ListenAddress,
		MetricsAddress: f.MetricsAddress,
		PeerAddresses:  f.PeerAddresses,
		Expiry:         expiry,
		ColdStartWait:  coldStartWait,
	}, nil
}

// CountNodes returns the number of nodes in all committees.
func CountNodes(config *cluster.Config) int {
	nodeCount := 0
	for _, committee := range config.Committees {
		nodeCount += len(committee.Replicas)
	}
	return nodeCount
}

// LoadNodes reads every node directory of the deployment in directory.
func LoadNodes(directory string) ([]*NodeConfig, error) {
	clusterConfig, err := cluster.Load(GetClusterPath(directory))
	if err != nil {
		return nil, err
	}
	configs := make([]*NodeConfig, CountNodes(clusterConfig))
	for index := range configs {
		if configs[index], err = LoadNode(GetNodeDirectory(directory, index)); err != nil {
			return nil, err
		}
	}
	return configs, nil
}

// LoadAddedNodes reads the node directories of a deployment whose numbers are at least firstIndex, up to the first gap.
func LoadAddedNodes(directory string, firstIndex int) (configs []*NodeConfig, err error) {
	for index := firstIndex; ; index++ {
		if _, err := os.Stat(GetNodeDirectory(directory, index)); errors.Is(err, fs.ErrNotExist) {
			return configs, nil
		}
		config, err := LoadNode(GetNodeDirectory(directory, index))
		if err != nil {
			return nil, err
		}
		configs = append(configs, config)
	}
}
