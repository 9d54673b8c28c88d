// Package preload gives the nodes of a new cluster a long log of generated decisions.
//
// The decisions enter one template store through ledger.ImportRecords, the path of a state
// transfer, and every node gets a clone of it. A preloaded node therefore has the records, the
// Merkle tree and the claim index of a grown one. It has no archive of claims and votes and no
// rationales, so these decisions cannot be audited.
//
// The log precedes round 1. A node that loses its disk while its peers still hold round 1 replays
// the blocks on an empty log, and its checkpoints then match nobody's.
package preload

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
)

const recordsPerImport = 16_384

// PopulateNodes creates the data directory of each of nodes, which form one committee, with
// decisionCount decisions. templatePath holds nothing of the cluster, so a later call can reuse it
// for the same or a larger decisionCount.
func PopulateNodes(ctx context.Context, nodes []*deployment.NodeConfig, decisionCount uint64, templatePath string) (err error) {
	config := nodes[0].Cluster
	if len(config.Committees) != 1 {
		return fmt.Errorf("a preloaded cluster must have 1 committee, not %d", len(config.Committees))
	}
	template, err := storage.OpenDirectory(templatePath, storage.Identity{ClusterID: "preload-template"})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, template.Close()) }()
	state, err := ledger.Open(config, 0, template.Store)
	if err != nil {
		return err
	}
	if state.GetLogSize() > decisionCount {
		return fmt.Errorf("the template %s has %d decisions, more than the %d requested", templatePath, state.GetLogSize(), decisionCount)
	}
	for size := state.GetLogSize(); size < decisionCount; size = state.GetLogSize() {
		if err := errors.Join(context.Cause(ctx), state.ImportRecords(generateRecords(size, min(recordsPerImport, decisionCount-size)))); err != nil {
			return err
		}
	}
	snapshot, err := BuildSnapshot(config, 0, decisionCount, state.GetLogRoot())
	if err := errors.Join(err, template.WaitForCompactions()); err != nil {
		return err
	}
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return populateNode(node, template, snapshot) })
	}
	return group.Wait()
}

// BuildSnapshot returns the genesis state of config, as of commitIndex and on top of a log of logSize records.
func BuildSnapshot(config *cluster.Config, commitIndex, logSize uint64, logRoot [32]byte) ([]byte, error) {
	genesis, err := ledger.Open(config, 0, memstore.New())
	if err != nil {
		return nil, err
	}
	_, saveErr := genesis.SaveSnapshot(nil)
	body, readErr := genesis.ReadSnapshot(0, 0)
	var snapshot wire.LedgerSnapshot
	if err := errors.Join(saveErr, readErr, snapshot.UnmarshalVT(body)); err != nil {
		return nil, err
	}
	snapshot.LogSize, snapshot.LogRoot = logSize, logRoot[:]
	if snapshot.State.CommitIndex = commitIndex; commitIndex > 0 {
		snapshot.Position = &wire.ConsensusPosition{}
	}
	return wire.Encode(&snapshot), nil
}

func populateNode(node *deployment.NodeConfig, template *storage.Directory, snapshot []byte) (err error) {
	path := deployment.GetDataDirectory(node.Directory)
	identity, err := storage.NewIdentity(node.Cluster, 0, node.Replica, signing.GetPublicKey(node.Key))
	if err != nil {
		return err
	}
	if err := template.CloneStore(path, identity); err != nil {
		return err
	}
	directory, err := storage.OpenDirectory(path, identity)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	state, err := ledger.Open(node.Cluster, 0, directory.Store)
	if err != nil {
		return err
	}
	return state.InstallSnapshot(snapshot)
}
