package migration

import (
	"context"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

// openSources opens a copy of each node of the fixture. Node 1 is behind the other three.
func openSources(t *testing.T) (sources []*source) {
	root := t.TempDir()
	require.NoError(t, os.CopyFS(root, os.DirFS("compatibility/testdata/v1-loaded/deployment")))
	for index := range 4 {
		path := deployment.GetNodeDirectory(root, index)
		require.NoError(t, os.Chmod(filepath.Join(path, "node.key"), 0o600))
		config, err := deployment.LoadNode(path)
		require.NoError(t, err)
		identity, err := storage.NewIdentity(config.Cluster, 0, index, signing.GetPublicKey(config.Key))
		require.NoError(t, err)
		directory, err := storage.OpenFormat1Directory(deployment.GetDataDirectory(path), identity)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, directory.Close()) })
		opened, err := openSource(config, directory.Store)
		require.NoError(t, err)
		sources = append(sources, opened)
	}
	require.Less(t, sources[1].cut.LogSize, sources[0].cut.LogSize)
	return sources
}

// runAgreement exchanges the statuses of sources without a network, and returns the note or nil.
func runAgreement(t *testing.T, sources ...*source) []byte {
	var nodes []*agreement
	for _, old := range sources {
		node, err := newAgreement(old)
		require.NoError(t, err)
		nodes = append(nodes, node)
	}
	for round := range 3 {
		for _, node := range nodes {
			for _, peer := range nodes {
				if peer == node {
					continue
				}
				status := &wire.MigrationStatus{}
				require.NoError(t, status.UnmarshalVT(wire.Encode(peer.own)))
				status.RequesterHeader, _ = peer.readHeader(uint32(node.config.Replica))
				require.NoError(t, node.recordStatus(peer.config.Replica, status))
			}
			if round == 1 {
				node.signCandidate()
			}
		}
	}
	return nodes[0].findCertificate()
}

// The old release closed most of these tallies later, which gives a second answer for each.
func TestEveryCutReconstructsTheTalliesOfTheOldRelease(t *testing.T) {
	old := openSources(t)[0]
	var logSize uint64
	archived, cuts := map[uint64]*wire.Tally{}, []*wire.MigrationCut(nil)
	for index := range old.cut.ArchiveSize {
		entry, err := old.readArchiveEntry(index)
		require.NoError(t, err)
		if closed := entry.GetTally(); closed != nil {
			archived[closed.GetRecordIndex()], logSize = closed, max(logSize, closed.GetRecordIndex()+1)
			cuts = append(cuts, &wire.MigrationCut{LogSize: logSize, ArchiveSize: index})
		}
	}
	memberships, comparedCount := old.memberships, 0
	base, err := old.readSnapshot(old.cut.SnapshotCommitIndex)
	require.NoError(t, err)
	for _, cut := range cuts {
		old.memberships = memberships[:1]
		if cut.LogSize > base.LogSize {
			old.memberships, cut.SnapshotCommitIndex = memberships, old.cut.SnapshotCommitIndex
		} else if cut.LogSize == base.LogSize {
			continue
		}
		converted, err := old.convertCut(cut)
		require.NoError(t, err)
		for _, entry := range converted.closingEntries {
			actual := entry.GetTally()
			if expected := archived[actual.GetRecordIndex()]; expected != nil {
				require.True(t, expected.Input.EqualVT(actual.Input) && expected.ClaimLocation.EqualVT(actual.ClaimLocation), "%v\n%v", expected, actual)
				require.Equal(t, expected.AdmissionIndex, actual.AdmissionIndex)
				comparedCount++
			}
		}
	}
	require.Greater(t, comparedCount, len(archived)/2)
}

func TestAgreedLogHoldsEveryRecordOfAQuorum(t *testing.T) {
	sources := openSources(t)
	require.Nil(t, runAgreement(t, sources[0], sources[2]), "two nodes are no quorum")
	for _, participants := range [][]*source{sources, sources[1:], {sources[0], sources[2], sources[3]}} {
		agreed, err := checkpoint.ParseUnverified(runAgreement(t, participants...))
		require.NoError(t, err)
		require.Equal(t, sources[0].cut.LogSize, agreed.Size)
	}
}

func TestRecordsOfOneNodeAreDroppedOnlyIfAQuorumLacksThem(t *testing.T) {
	sources := openSources(t)
	sources[2].cut, sources[3].cut = sources[1].cut, sources[1].cut
	require.Nil(t, runAgreement(t, sources[:3]...), "node 0 must not sign a shorter log than its own")
	require.NoError(t, sources[0].rewriteStore(runAgreement(t, sources...)))
	state, err := ledger.Open(sources[0].config.Cluster, 0, sources[0].store)
	require.NoError(t, err)
	require.Equal(t, sources[1].cut.LogSize, state.GetLogSize())
	var rowCount uint64
	require.NoError(t, sources[0].countRows(prefixRecord, &rowCount))
	require.Equal(t, state.GetLogSize(), rowCount)
}

func TestRestoredQuorumDoesNotMigrateAShorterLog(t *testing.T) {
	sources := openSources(t)
	for _, restored := range sources[2:] {
		restored.store, restored.manifest, restored.cut = sources[1].store, sources[1].manifest, sources[1].cut
	}
	require.Nil(t, runAgreement(t, sources...))
}

func TestDecisionInputOfThirteenReplicasIsFound(t *testing.T) {
	decided, itemDigests := &tally{Tally: &wire.Tally{}}, make([]decision.BallotDigests, 13)
	for _, replica := range []uint32{4, 0, 9, 2, 7, 1, 11, 3, 5, 6} {
		itemDigests[replica].First[31] = byte(replica)
		decided.Votes = append(decided.Votes, &wire.TallyVote{Replica: replica, ItemDigest: itemDigests[replica].First[:]})
	}
	expected := &wire.DecisionInput{CastMask: 1<<4 | 1<<0 | 1<<2 | 1<<7, AwaitedMask: 1<<1 | 1<<12, ExcludedMask: 1 << 9, AbstainingMask: 1 << 2, SupportMargin: 2}
	decided.decision = &claim.Decision{VotesDigest: decision.ComputeVotesDigest(decision.Input{Ballots: buildBallots(expected, 13), SupportMargin: 2}, itemDigests)}
	require.True(t, expected.EqualVT(findDecisionInput(decided, []replicaStatuses{{}, {excludedMask: 1 << 9, abstainingMask: 1 << 2}}, 13)))
}

// Every honest node converts a peer's cut, so a cut that no execution passes would count as genuine.
func TestCutWhoseLogAndArchiveDisagreeIsNotConverted(t *testing.T) {
	old := openSources(t)[0]
	base, err := old.readSnapshot(old.cut.SnapshotCommitIndex)
	require.NoError(t, err)
	for _, cut := range []*wire.MigrationCut{
		{LogSize: old.cut.LogSize, ArchiveSize: base.State.ArchiveSize}, {LogSize: base.LogSize, ArchiveSize: old.cut.ArchiveSize},
	} {
		cut.SnapshotCommitIndex = old.cut.SnapshotCommitIndex
		_, err := old.convertCut(cut)
		require.ErrorIs(t, err, errUnavailable, cut)
	}
}

// fakePeer answers a poll without a network.
type fakePeer func(requester uint32) *wire.MigrationStatus

func (p fakePeer) GetMigrationStatus(_ context.Context, request *wire.MigrationRequest, _ ...grpc.CallOption) (*wire.MigrationStatus, error) {
	return p(request.Replica), nil
}

// runExchanges runs the agreement of nodes 0, 2 and 3 in virtual time. faulty is
// replica 1, or nil if that is absent. It returns the exchange of node 0.
func runExchanges(t *testing.T, sources []*source, faulty fakePeer, timeout time.Duration) *exchange {
	exchanges, peers := map[int]*exchange{}, map[int]rpc.MigrationServiceClient{}
	if faulty != nil {
		peers[1] = faulty
	}
	for _, replica := range []int{0, 2, 3} {
		// Pebble must open its tables outside the bubble, because it closes them there.
		require.NoError(t, sources[replica].store.Scan([]byte{0}, []byte{0xff}, func(_, _ []byte) bool { return true }))
		state, err := newAgreement(sources[replica])
		require.NoError(t, err)
		e := &exchange{agreement: state}
		e.published.Store(proto.CloneOf(e.own))
		exchanges[replica], peers[replica] = e, fakePeer(func(uint32) *wire.MigrationStatus { return e.published.Load() })
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		var group errgroup.Group
		for replica, e := range exchanges {
			e.peers = maps.Clone(peers)
			delete(e.peers, replica)
			group.Go(func() error { return e.pollUntilCertified(ctx, slog.New(slog.DiscardHandler)) })
		}
		require.NoError(t, group.Wait())
	})
	return exchanges[0]
}

func TestByzantinePeerNeitherSplitsNorStallsNodesThatStoppedAtOneCut(t *testing.T) {
	sources := openSources(t)
	lagging, err := newAgreement(sources[1])
	require.NoError(t, err)
	var pollCount atomic.Uint64
	runExchanges(t, sources, func(requester uint32) *wire.MigrationStatus {
		time.Sleep(pollTimeout)
		return &wire.MigrationStatus{Cut: sources[requester%2].cut, MinLogSize: pollCount.Add(1), Candidates: lagging.own.Candidates[:requester]}
	}, 10*time.Second)
}

func TestPeerThatKeepsChangingItsStatusDoesNotStallTheMigration(t *testing.T) {
	sources := openSources(t)
	sources[3].cut = sources[1].cut
	var pollCount atomic.Uint64
	runExchanges(t, sources, func(uint32) *wire.MigrationStatus {
		count := pollCount.Add(1)
		return &wire.MigrationStatus{Cut: sources[count%2].cut, MinLogSize: count}
	}, 10*time.Second)
}

func TestAbsentPeerIsAwaitedOnlyOnce(t *testing.T) {
	sources := openSources(t)
	wait := sources[0].config.ColdStartWait
	require.GreaterOrEqual(t, runExchanges(t, sources, nil, wait+time.Second).elapsedWait, wait)
	migrated := func(uint32) *wire.MigrationStatus { return &wire.MigrationStatus{} }
	require.Zero(t, runExchanges(t, sources, migrated, wait).elapsedWait, "a peer of format 2 may hold newer data")
}

func TestByzantinePeerCannotSubstituteAnOlderSnapshot(t *testing.T) {
	sources := openSources(t)
	expected, err := sources[0].convertCut(sources[0].cut)
	require.NoError(t, err)
	substitutedCount := 0
	for commitIndex := range sources[0].cut.SnapshotCommitIndex {
		cut := proto.CloneOf(sources[0].cut)
		cut.SnapshotCommitIndex = commitIndex
		older, err := sources[0].convertCut(cut)
		if err != nil {
			continue
		}
		substitutedCount++
		for _, lastDeceived := range []uint32{0, 3} {
			first := runExchanges(t, sources, func(requester uint32) *wire.MigrationStatus {
				if requester > lastDeceived {
					return &wire.MigrationStatus{Cut: sources[0].cut, Candidates: []string{""}}
				}
				return &wire.MigrationStatus{Cut: cut, Candidates: []string{string(older.checkpoint.FormatText())}, CandidateSnapshots: []uint64{commitIndex}}
			}, 10*time.Second)
			agreed, err := checkpoint.ParseUnverified(first.own.Certificate)
			require.NoError(t, err)
			require.Equal(t, expected.checkpoint, agreed)
		}
	}
	require.Positive(t, substitutedCount)
}

// Replica 3 is silent, and only node 0 holds the last records. They may be certified or forged, so neither log is safe.
func TestNodesAtDifferentCutsRefuseToMigrateBesideASilentPeer(t *testing.T) {
	sources := openSources(t)
	sources[2].cut = sources[1].cut
	note := runAgreement(t, sources[:3]...)
	require.Nil(t, note, "no certificate is safe with the evidence that this release can read")
	knownissue.ExpectFailure(t, "migration-needs-one-cut.md", func(t testing.TB) { require.NotNil(t, note) })
}

func TestNodeThatMissedAnEpochAssemblesNoNote(t *testing.T) {
	sources := openSources(t)
	for index := range sources {
		outdated := *sources[index]
		outdated.memberships = outdated.memberships[:1]
		require.Nil(t, runAgreement(t, slices.Concat([]*source{&outdated}, sources[:index], sources[index+1:])...), "node %d", index)
	}
}
