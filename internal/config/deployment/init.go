package deployment

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// DefaultBasePort lies below the ephemeral port range of every supported system.
const DefaultBasePort = 7400

// PortsPerNode counts a node's gRPC port and its metrics port.
const PortsPerNode = 2

const loopbackHost = "127.0.0.1"

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9_]([A-Za-z0-9._-]*[A-Za-z0-9.])?$`)

// ReplicaOptions describes the replica with one index in every committee.
type ReplicaOptions struct {
	Family      string
	Temperature float64
	// ModelSettings is the content of model.json. If no replica has it, the cluster is simulated.
	ModelSettings []byte
}

// InitOptions describes a new cluster. Only Replicas is required.
type InitOptions struct {
	Replicas       []ReplicaOptions
	CommitteeCount int
	// BasePort is the gRPC port of node 0. Node N listens on BasePort+N, and the metrics
	// ports follow the last node's gRPC port.
	BasePort int
	// Hosts places node N on Hosts[N % len(Hosts)] and makes it listen on all interfaces.
	// Without hosts, every node listens on the loopback interface.
	Hosts  []string
	Policy *checker.Policy
	// Expiry and EvictionDelay are those of node.json; 0 selects the default.
	Expiry, EvictionDelay time.Duration
	// Archives holds the URLs of the buckets.
	Archives []string
	// NodeKeys, GatewayKey and AdminKeys are public halves from GenerateRoleKey. Init generates
	// the keys of a role that has none, and writes no secret of a role that has them.
	NodeKeys   []ed25519.PublicKey
	GatewayKey ed25519.PublicKey
	AdminKeys  []ed25519.PublicKey
	// AdminThreshold is the number of admin keys that must sign a command; 0 selects a majority.
	AdminThreshold int
	// RoutePeer, if set, returns the address that sourceNode dials instead of targetAddress.
	RoutePeer func(sourceNode, targetNode int, targetAddress string) (string, error)
}

// Init creates a cluster with new keys in directory. It never overwrites a file, and it leaves
// nothing behind when it fails.
func Init(directory string, options InitOptions) error {
	options.CommitteeCount = cmp.Or(options.CommitteeCount, 1)
	options.BasePort = cmp.Or(options.BasePort, DefaultBasePort)
	if options.Policy == nil {
		options.Policy = checker.GetDefaultPolicy()
	}
	if err := options.validateFields(); err != nil {
		return err
	}
	if options.AdminKeys == nil {
		options.AdminKeys = make([]ed25519.PublicKey, 1)
	}
	if options.NodeKeys == nil {
		options.NodeKeys = make([]ed25519.PublicKey, options.countNodes())
	}
	adminKey, clientKey := newRoleKey(options.AdminKeys[0]), newRoleKey(options.GatewayKey)
	config := &cluster.Config{
		Version:      cluster.FormatVersion,
		ID:           strings.ToLower(rand.Text()[:16]),
		RulesVersion: rules.LatestVersion,
		Simulated:    options.isSimulated(),
		AdminKey:     adminKey.public,
		ClientKeys:   []cluster.ClientKey{{Name: "gateway", PublicKey: clientKey.public}},
		Committees:   make([]cluster.Committee, options.CommitteeCount),
		Policy:       options.Policy.GetDocument(),
		Archives:     options.Archives,
	}
	if len(options.AdminKeys) > 1 || options.AdminThreshold != 0 {
		config.AdditionalAdminKeys, config.AdminThreshold = options.AdminKeys[1:], cmp.Or(options.AdminThreshold, len(options.AdminKeys)/2+1)
	}
	nodeKeys := make([]roleKey, options.countNodes())
	for node := range nodeKeys {
		nodeKeys[node] = newRoleKey(options.NodeKeys[node])
		replica, err := options.describeReplica(node, nodeKeys[node].public)
		if err != nil {
			return err
		}
		committee := &config.Committees[node/len(options.Replicas)]
		committee.Replicas = append(committee.Replicas, replica)
	}
	if err := cmp.Or(checkCommittee(config), config.Validate()); err != nil {
		return err
	}

	var writer treeWriter
	writer.ensureDirectory(directory)
	writer.createAdminDirectory(GetAdminDirectory(directory), config, adminKey.private)
	writer.createGatewayDirectory(GetGatewayDirectory(directory), config, clientKey.private)
	for node, key := range nodeKeys {
		nodeOptions, err := options.describeNode(node, config)
		writer.recordError(err)
		writer.createNodeDirectory(GetNodeDirectory(directory, node), config, key.private, nodeOptions)
		writer.createFile(filepath.Join(GetNodeDirectory(directory, node), FirstStartFileName), nil, publicFileMode)
	}
	// cluster.json is written last, so that it marks a complete deployment.
	writer.createClusterFile(directory, config)
	return writer.finishTree()
}

// checkCommittee refuses a committee whose support threshold exceeds its quorum.
func checkCommittee(config *cluster.Config) error {
	membership, err := config.NewMembership(0)
	if err != nil {
		return err
	}
	_, err = decision.NewRule(membership.GetFamilyIndexes())
	return err
}

func (o *InitOptions) countNodes() int { return o.CommitteeCount * len(o.Replicas) }

func (o *InitOptions) isSimulated() bool {
	return !slices.ContainsFunc(o.Replicas, func(replica ReplicaOptions) bool { return replica.ModelSettings != nil })
}

func (o *InitOptions) validateFields() error {
	if o.CommitteeCount < 1 || o.CommitteeCount > math.MaxUint16 {
		return fmt.Errorf("the committee count is %d; it must be from 1 to %d", o.CommitteeCount, math.MaxUint16)
	}
	if portCount := PortsPerNode * o.countNodes(); o.BasePort < 1 || o.BasePort > math.MaxUint16+1-portCount {
		return fmt.Errorf("base port %d does not leave %d ports between 1 and %d", o.BasePort, portCount, math.MaxUint16)
	}
	if len(o.Hosts) > o.countNodes() {
		return fmt.Errorf("%d hosts are listed for %d nodes", len(o.Hosts), o.countNodes())
	}
	for _, host := range o.Hosts {
		if _, err := netip.ParseAddr(host); err != nil && !hostNamePattern.MatchString(host) {
			return fmt.Errorf("host %q is not a host name or an IP address without a port", host)
		}
	}
	if !o.isSimulated() && slices.ContainsFunc(o.Replicas, func(replica ReplicaOptions) bool { return replica.ModelSettings == nil }) {
		return errors.New("either every replica or no replica must have model settings")
	}
	if o.NodeKeys != nil && len(o.NodeKeys) != o.countNodes() {
		return fmt.Errorf("%d node keys are listed for %d nodes", len(o.NodeKeys), o.countNodes())
	}
	isListed := map[string]bool{}
	for _, key := range append(slices.Concat(o.NodeKeys, o.AdminKeys), o.GatewayKey) {
		if isListed[string(key)] {
			return fmt.Errorf("public key %x is listed twice; each node, gateway and admin needs its own", key)
		}
		isListed[string(key)] = true
	}
	return nil
}

func (o *InitOptions) describeReplica(node int, key ed25519.PublicKey) (cluster.Replica, error) {
	index := node % len(o.Replicas)
	host := loopbackHost
	if len(o.Hosts) > 0 {
		host = o.Hosts[node%len(o.Hosts)]
	}
	verifierKey, err := cluster.FormatVerifierKey(index, key)
	return cluster.Replica{
		Index:       index,
		Family:      o.Replicas[index].Family,
		Temperature: o.Replicas[index].Temperature,
		Address:     net.JoinHostPort(host, strconv.Itoa(o.BasePort+node)),
		VerifierKey: verifierKey,
	}, err
}

func (o *InitOptions) describeNode(node int, config *cluster.Config) (NodeOptions, error) {
	listenHost := loopbackHost
	if len(o.Hosts) > 0 {
		listenHost = ""
	}
	options := NodeOptions{
		Committee:      node / len(o.Replicas),
		Replica:        node % len(o.Replicas),
		ListenAddress:  net.JoinHostPort(listenHost, strconv.Itoa(o.BasePort+node)),
		MetricsAddress: net.JoinHostPort(loopbackHost, strconv.Itoa(o.BasePort+o.countNodes()+node)),
		PeerAddresses:  map[int]string{},
		Expiry:         o.Expiry,
		EvictionDelay:  o.EvictionDelay,
	}
	options.ModelSettings = o.Replicas[options.Replica].ModelSettings
	for _, peer := range config.Committees[options.Committee].Replicas {
		if o.RoutePeer != nil && peer.Index != options.Replica {
			address, err := o.RoutePeer(node, node-options.Replica+peer.Index, peer.Address)
			if err != nil {
				return options, err
			}
			options.PeerAddresses[peer.Index] = address
		}
	}
	return options, nil
}
