package adversary

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

type recordingSender struct{ messages []*wire.PeerMessage }

func (s *recordingSender) Send(_ int, message *wire.PeerMessage) {
	s.messages = append(s.messages, message)
}

// createNodes returns an honest node and one for an adversary, with their membership.
func createNodes(t *testing.T) (honest, faulty *deployment.NodeConfig, membership *cluster.Membership) {
	directory := t.TempDir()
	replicas := []deployment.ReplicaOptions{{Family: "a"}, {Family: "b"}, {Family: "c"}, {Family: "d"}}
	require.NoError(t, deployment.Init(directory, deployment.InitOptions{Replicas: replicas}))
	nodes, err := deployment.LoadNodes(directory)
	require.NoError(t, err)
	membership, err = nodes[0].Cluster.NewMembership(0)
	require.NoError(t, err)
	return nodes[0], nodes[3], membership
}

func signVoteBlock(config *deployment.NodeConfig, membership *cluster.Membership, round uint64) *block.Block {
	subject := [32]byte{byte(round)}
	vote := &wire.Vote{Subject: subject[:], Ordinal: 1, RulesVersion: 2, Verdict: 1, PayoutCents: 100, ReasonCodes: []string{"COVERED_LOSS"}}
	draft := block.Draft{Round: round, Author: config.Replica, Items: [][]byte{wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: vote}})}}
	if round > 1 {
		draft.Parents = append(draft.Parents, 0b111)
	}
	return block.Sign(draft, membership, config.Key)
}

func TestEquivocationStartsAtFrom(t *testing.T) {
	honest, faulty, membership := createNodes(t)
	s := scenario.GetDefault()
	s.Adversaries = []scenario.Adversary{{Replicas: []int{faulty.Replica}, Behavior: "equivocate", From: time.Second}}
	var elapsed time.Duration
	clock := func() time.Duration { return elapsed }
	require.Zero(t, NewHooks(s, honest, nil, clock))

	var recorder recordingSender
	sender, original := NewHooks(s, faulty, nil, clock).WrapSender(&recorder), signVoteBlock(faulty, membership, 1)
	sender.Send(1, wrapBlock(original.Encoded))
	elapsed = time.Second
	sender.Send(0, wrapBlock(original.Encoded))
	sender.Send(1, wrapBlock(original.Encoded))
	require.Equal(t, original.Encoded, recorder.messages[0].GetBlock())
	require.Equal(t, original.Encoded, recorder.messages[1].GetBlock())
	variant, err := block.Parse(recorder.messages[2].GetBlock(), membership)
	require.NoError(t, err)
	for _, accusation := range []*record.Evidence{
		evidence.NewBlockEquivocation(original.Header, variant.Header),
		record.NewVoteEquivocation(evidence.NewVoteProof(original.Header, original.Items, 0), evidence.NewVoteProof(variant.Header, variant.Items, 0)),
	} {
		_, err := verify.CheckEvidence(accusation, membership)
		require.NoError(t, err)
	}
}

// The accusations must reach the ledger in a valid block, or the forger would test nothing.
func TestForgerDeliversEveryFalseAccusation(t *testing.T) {
	honest, faulty, membership := createNodes(t)
	forger := &peerForger{self: identity{faulty}}
	forger.captureBlocks(0, []*wire.PeerMessage{
		wrapBlock(signVoteBlock(honest, membership, 1).Encoded), wrapBlock(signVoteBlock(honest, membership, 2).Encoded),
	})
	own, accusations := signVoteBlock(faulty, membership, 3), map[string]bool{}
	for forger.forgeryCount = range 14 {
		carrier, err := block.Parse(forger.buildForgeries(own)[0].GetBlock(), membership)
		require.NoError(t, err)
		_, err = verify.CheckEvidence(evidence.NewBlockEquivocation(own.Header, carrier.Header), membership)
		require.Error(t, err, "the carrier must not be evidence against the forger")

		encoded := decodeItem(carrier.Items[len(carrier.Items)-1]).GetAccusation()
		accusation, err := record.DecodeEvidence(encoded)
		require.NoError(t, err)
		require.Equal(t, honest.Replica, accusation.Replica)
		_, err = verify.CheckEvidence(accusation, membership)
		require.Error(t, err)
		accusations[string(encoded)] = true
	}
	require.Len(t, accusations, 14)
}

func TestEveryBehaviorHasScenario(t *testing.T) {
	for _, behavior := range scenario.Behaviors {
		s, err := scenario.Load(filepath.Join("../../../scenarios/adversaries", behavior+".yaml"))
		require.NoError(t, err)
		require.Equal(t, behavior, s.Adversaries[0].Behavior)
		require.Len(t, s.Adversaries[0].Replicas, 4)
	}
}
