package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/testutil/replicatest"
	"github.com/lorvane/quorate/verify"
)

const (
	replicaCount = replicatest.ReplicaCount
	faultyPeer   = 1
)

// openReplica returns replica 0 with an empty store, and its committee.
func openReplica(t *testing.T) (*Replica, *replicatest.Committee) {
	return openReplicaOnDisk(t, memstore.New())
}

func openReplicaOnDisk(t *testing.T, disk *memstore.Store) (*Replica, *replicatest.Committee) {
	committee := replicatest.NewCommittee(t)
	r, err := Open(Config{Cluster: committee.Config, Key: committee.Keys[0], Consensus: consensus.NewConfig(replicaCount, 0)}, disk, 0)
	require.NoError(t, err)
	return r, committee
}

func receiveMessage(r *Replica, message *wire.PeerMessage) { deliverMessage(r, 0, faultyPeer, message) }

func deliverMessage(r *Replica, now time.Duration, peer int, message *wire.PeerMessage) {
	if _, err := wire.CheckBounds(wire.Encode(message), message); err != nil {
		return
	}
	inbound, isValid := r.Decode(message)
	for _, stage := range r.GetStages() {
		if isValid && stage.AcceptsMessage(inbound) {
			stage.Receive(now, peer, inbound)
		}
	}
}

// advanceStage carries out one Advance, and returns its messages.
func advanceStage(t *testing.T, stage Stage, now time.Duration) []peering.Message {
	output, err := stage.Advance(now)
	require.NoError(t, err)
	require.NoError(t, output.SyncAndSend(func(peering.Message) {}))
	return output.Messages
}

// runExecutor advances the executor, and applies its results to the orderer.
func runExecutor(t *testing.T, r *Replica) {
	advanceStage(t, r.executor, r.orderer.now)
	r.applyExecution(r.orderer.toOrderer.takeWork())
}

// The host writes epoch certificates one to a line, reads them at every start and sends them to clients.
func TestOfferedEpochCertificateIsNormalized(t *testing.T) {
	r, committee := openReplica(t)
	epochRecord, note := replicatest.CertifyReplacement(t, r.GetMembership(), committee.Keys, simkeys.DeriveKey("new"))
	padded, err := json.Marshal(verify.Certificate{
		Version: verify.CertificateVersion, Record: epochRecord, Checkpoint: string(note),
		Epochs: []verify.Certificate{{Record: make([]byte, 32<<10)}},
	}, jsontext.Multiline(true))
	require.NoError(t, err)

	r.startTransfer()
	offer := &wire.SnapshotOffer{Checkpoint: note, EpochCertificates: [][]byte{padded}}
	receiveMessage(r, &wire.PeerMessage{Kind: &wire.PeerMessage_SnapshotOffer{SnapshotOffer: offer}})
	require.Len(t, r.GetEpochCertificates(), 1)
	require.Zero(t, bytes.Count(r.GetEpochCertificates()[0], []byte("\n")))
	require.Less(t, len(r.GetEpochCertificates()[0]), 4096)
}

// The last byte of a chunk would be charged as one byte, and keep the whole chunk in the send queue.
func TestSnapshotIsServedInWholeChunks(t *testing.T) {
	r, _ := openReplica(t)
	info, err := r.ledger.SaveSnapshot(nil)
	require.NoError(t, err)
	for offset, expectedLength := range map[uint64]int{0: int(info.Length), info.Length - 1: 0} {
		request := &wire.SnapshotChunkRequest{CommitIndex: info.CommitIndex, Offset: offset}
		receiveMessage(r, &wire.PeerMessage{Kind: &wire.PeerMessage_SnapshotChunkRequest{SnapshotChunkRequest: request}})
		require.Len(t, advanceStage(t, r.server, 0)[0].Content.GetSnapshotChunk().Data, expectedLength)
	}
}

func TestAlternatingStatusesStayWithinThePeerBudget(t *testing.T) {
	r, _ := openReplica(t)
	runExecutor(t, r)
	r.dag.Core.AddBlock(0, r.orderer.self, block.Sign(block.Draft{Round: 1, Items: [][]byte{make([]byte, block.MaxPayloadBytes)}}, r.GetMembership(), r.orderer.config.Key))
	r.orderer.output.Messages = nil
	for index := range uint32(1000) {
		receiveMessage(r, &wire.PeerMessage{Kind: &wire.PeerMessage_Status{Status: &wire.PeerStatus{Epoch: index % 2}}})
	}
	require.NotEmpty(t, r.orderer.output.Messages)
	require.LessOrEqual(t, len(r.orderer.output.Messages), peering.ServedBurstBytes/block.MaxPayloadBytes+1)
}
