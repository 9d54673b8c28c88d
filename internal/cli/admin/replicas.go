package admin

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/record"
)

// connectTimeout is how long a new session may take to reach every running node.
const connectTimeout = 2 * time.Second

// Replacement describes the new node of one replica index.
type Replacement struct {
	Committee, Replica int
	// OutputDirectory receives the new node directory. If an interrupted call has already
	// created it, its key is used.
	OutputDirectory string
	// Address is where peers and clients reach the new node. It defaults to the current address.
	Address string
	// ListenAddress defaults to the port of Address, on all interfaces unless Address is loopback.
	ListenAddress string
	// MetricsAddress defaults to the one that init gives the replica.
	MetricsAddress string
	// ModelSettings is the content of model.json. A simulated cluster needs none.
	ModelSettings []byte
	// PublicKey is a key made on the new node's own machine. With it, the directory gets no key.
	PublicKey ed25519.PublicKey
}

// ReinstateReplica ends the exclusion of a replica, which keeps its key.
func (s *Session) ReinstateReplica(ctx context.Context, committee, replica int) ([]Outcome, error) {
	command := record.AdminCommand{Action: record.ActionReinstateReplica, Replica: replica}
	outcome, err := s.applyCommand(ctx, committee, command)
	if err != nil {
		return nil, err
	}
	return []Outcome{outcome}, nil
}

// ReplaceReplica writes a node directory with a new key, and starts an epoch in which that key
// holds the replica index. The key is on disk before the cluster depends on it.
func (s *Session) ReplaceReplica(ctx context.Context, replacement Replacement) ([]Outcome, error) {
	status, err := s.readReplica(ctx, replacement.Committee, replacement.Replica)
	if err != nil {
		return nil, err
	}
	if status.Replicas[replacement.Replica].Role == cluster.Removed {
		return nil, fmt.Errorf("replica %d has been removed; run quorate admin add-replica instead", replacement.Replica)
	}
	if err := s.checkQuorumSurvives(status, replacement.Replica); err != nil {
		return nil, err
	}
	// Without an address in the command, the replica keeps the one that it has.
	command := record.AdminCommand{Action: record.ActionReplaceReplica, Replica: replacement.Replica, Address: replacement.Address}
	if replacement.PublicKey != nil {
		// A refusal leaves no directory behind.
		if command.VerifierKey, err = cluster.FormatVerifierKey(replacement.Replica, replacement.PublicKey); err == nil && !isApplied(command, status) {
			err = s.checkChange(ctx, command, status)
		}
		if err != nil {
			return nil, err
		}
	}
	replacement.Address = cmp.Or(replacement.Address, status.Replicas[replacement.Replica].Address, s.getGenesisReplica(replacement).Address)
	if command.VerifierKey, err = s.prepareNodeDirectory(replacement); err != nil {
		return nil, err
	}
	outcome, epoch := Outcome{Committee: replacement.Committee}, status.Epoch
	if !isApplied(command, status) {
		if err := s.checkChange(ctx, command, status); err != nil {
			return nil, err
		}
		command.Sequence = status.AdminSequence + 1
		if outcome, err = s.issueCommand(ctx, replacement.Committee, command); err != nil {
			return nil, fmt.Errorf("%w; keep %s and repeat the command", err, replacement.OutputDirectory)
		}
		if !outcome.IsProposed {
			epoch++
		}
	}
	return []Outcome{outcome}, s.client.ExportEpochs(ctx, replacement.Committee, epoch, replacement.OutputDirectory)
}

// readReplica returns the status of committee, after checking that it has replica.
func (s *Session) readReplica(ctx context.Context, committee, replica int) (record.Status, error) {
	status, err := s.client.GetAdminStatus(ctx, committee)
	if err == nil {
		err = checkReplicaIndex(status, replica)
	}
	return status, err
}

func checkReplicaIndex(status record.Status, replica int) error {
	if replica < 0 || replica >= len(status.Replicas) {
		return fmt.Errorf("replica %d does not exist; committee %d has replicas 0 to %d", replica, status.Committee, len(status.Replicas)-1)
	}
	return nil
}

// checkQuorumSurvives refuses to retire a running replica that the quorum needs. Its successor
// could never join, because joining takes a quorum.
func (s *Session) checkQuorumSurvives(status record.Status, retiredReplica int) error {
	quorum := cluster.ComputeQuorum(len(status.ListVoters()))
	return retryWhileConnecting(func() error {
		remaining := slices.DeleteFunc(s.client.ListResponsiveNodes()[status.Committee], func(replica int) bool { return replica == retiredReplica })
		if len(remaining) >= quorum {
			return nil
		}
		return fmt.Errorf("without replica %d only replicas %v would be running, and the quorum is %d; start or replace a stopped replica first",
			retiredReplica, remaining, quorum)
	})
}

// prepareNodeDirectory creates the node directory unless it exists, and returns its verifier key.
func (s *Session) prepareNodeDirectory(replacement Replacement) (string, error) {
	host, port, err := net.SplitHostPort(replacement.Address)
	if err != nil || host == "" || port == "" {
		return "", fmt.Errorf("address %q is not HOST:PORT", replacement.Address)
	}
	if !net.ParseIP(host).IsLoopback() {
		host = ""
	}
	listenAddress := cmp.Or(replacement.ListenAddress, net.JoinHostPort(host, port))
	if _, err := os.Stat(replacement.OutputDirectory); !errors.Is(err, fs.ErrNotExist) {
		verifierKey, err := s.readPreparedKey(replacement)
		return verifierKey, cmp.Or(err, checkListenAddress(replacement.OutputDirectory, listenAddress))
	}
	if replacement.ModelSettings == nil && !s.config.Cluster.Simulated {
		return "", errors.New("the cluster uses real models, so the new node needs model settings")
	}
	return deployment.CreateNode(replacement.OutputDirectory, s.config.Cluster, deployment.NodeOptions{
		Committee:      replacement.Committee,
		Replica:        replacement.Replica,
		ListenAddress:  listenAddress,
		MetricsAddress: cmp.Or(replacement.MetricsAddress, s.getInitialMetricsAddress(replacement)),
		ModelSettings:  replacement.ModelSettings,
		PublicKey:      replacement.PublicKey,
	})
}

func checkListenAddress(directory, expected string) error {
	actual, err := deployment.ReadListenAddress(directory)
	if err == nil && actual != expected {
		err = fmt.Errorf("output directory %s has listen_address %s, not %s; name a new directory, or pass --listen %[2]s", directory, actual, expected)
	}
	return err
}

func (s *Session) readPreparedKey(replacement Replacement) (string, error) {
	if replacement.PublicKey != nil {
		if err := deployment.CheckKeylessDirectory(replacement.OutputDirectory, s.config.Cluster); err != nil {
			return "", err
		}
		return cluster.FormatVerifierKey(replacement.Replica, replacement.PublicKey)
	}
	node, err := deployment.LoadNode(replacement.OutputDirectory)
	if err != nil {
		return "", fmt.Errorf("output directory %s already exists: %w", replacement.OutputDirectory, err)
	}
	verifierKey, err := cluster.FormatVerifierKey(replacement.Replica, signing.GetPublicKey(node.Key))
	if err != nil {
		return "", err
	}
	_, dataError := os.Stat(deployment.GetDataDirectory(replacement.OutputDirectory))
	isGenesisKey := verifierKey == s.getGenesisReplica(replacement).VerifierKey
	if node.Cluster.ID != s.config.Cluster.ID || node.Committee != replacement.Committee || node.Replica != replacement.Replica || isGenesisKey || dataError == nil {
		return "", fmt.Errorf("output directory %s already holds a node that is not an unused new node of replica %d; name a new directory",
			replacement.OutputDirectory, replacement.Replica)
	}
	return verifierKey, nil
}

// getGenesisReplica returns the zero value for a replica that was added later.
func (s *Session) getGenesisReplica(replacement Replacement) cluster.Replica {
	if replicas := s.config.Cluster.Committees[replacement.Committee].Replicas; replacement.Replica < len(replicas) {
		return replicas[replacement.Replica]
	}
	return cluster.Replica{}
}

// getInitialMetricsAddress relies on init placing the metrics ports after all gRPC ports.
func (s *Session) getInitialMetricsAddress(replacement Replacement) string {
	_, portText, _ := net.SplitHostPort(cmp.Or(s.getGenesisReplica(replacement).Address, replacement.Address))
	port, _ := strconv.Atoi(portText)
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port+deployment.CountNodes(s.config.Cluster)))
}
