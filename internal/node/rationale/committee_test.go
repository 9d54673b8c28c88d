package rationale

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/repair"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/testutil/memorynet"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
	"github.com/lorvane/quorate/internal/transport"
)

const (
	testTimeout   = 60 * time.Second
	testDirectory = "/data/rationales"
)

// testReplica is one service with its server. Its fields apply at the next start.
type testReplica struct {
	*Service
	// listVotedSegments, unless nil, replaces the list of the committee's votes.
	listVotedSegments func(cursor uint64) (repair.VotedSegments, error)
	key               ed25519.PrivateKey
	directory         string
	disk              *vfs.MemFS
	settings          settings
	serverOptions     []grpc.ServerOption
	dialOptions       []grpc.DialOption
	logger            *slog.Logger
	// mesh is nil unless the committee has relays.
	mesh     *transport.Mesh
	server   *grpc.Server
	listener net.Listener
	failures chan error
}

// testCommittee runs on in-memory connections. Tests create it inside synctest.Test, so that no
// timeout depends on the speed of the machine.
type testCommittee struct {
	network    *memorynet.Network
	t          testing.TB
	membership *cluster.Membership
	replicas   []*testReplica
	textCount  int
	// hasRelays gives each replica a relay, and subjects its connections to network.Faults.
	hasRelays bool
	// voted holds the replies that votes name. A replica sees those of its start.
	voted []savedText
}

// savedText is a reply for which Disperse has returned.
type savedText struct {
	author  int
	locator codec.Locator
	text    []byte
}

// newTestCommittee returns stopped replicas with in-memory disks.
func newTestCommittee(t testing.TB, replicaCount int) *testCommittee {
	committee := &testCommittee{t: t, network: memorynet.New(t)}
	var members []cluster.Replica
	for index := range replicaCount {
		replica := &testReplica{key: simkeys.DeriveReplicaKey(index), directory: testDirectory, settings: newDefaultSettings()}
		replica.settings.pollInterval = 100 * time.Millisecond
		replica.logger = slog.New(slog.DiscardHandler)
		replica.setDisk(vfs.NewCrashableMem())
		committee.replicas = append(committee.replicas, replica)
		members = append(members, cluster.Replica{
			Index: index, VerifierKey: simkeys.FormatVerifierKey(index, replica.key), Address: memorynet.GetAddress(index),
		})
	}
	var err error
	committee.membership, err = cluster.NewMembership("test", 0, members)
	require.NoError(t, err)
	t.Cleanup(func() { committee.stopReplicas(rationaletest.ListRange(0, replicaCount)...) })
	return committee
}

func startTestCommittee(t testing.TB, replicaCount int) *testCommittee {
	committee := newTestCommittee(t, replicaCount)
	committee.startReplicas(rationaletest.ListRange(0, replicaCount)...)
	return committee
}

// Disperse treats text as the only reply on its history.
func (r *testReplica) Disperse(ctx context.Context, text []byte) (codec.Locator, error) {
	digest := sha256.Sum256(text)
	r.OfferSample(string(digest[:]), text)
	return r.Service.Disperse(ctx, text)
}

func (r *testReplica) setDisk(disk *vfs.MemFS) {
	r.disk, r.settings.environment.FileSystem = disk, disk
}

func (c *testCommittee) startReplicas(indexes ...int) {
	for _, index := range indexes {
		replica := c.replicas[index]
		failures := make(chan error, 1)
		listVotedSegments := replica.listVotedSegments
		if listVotedSegments == nil {
			listVotedSegments = newVoteLister(c.voted)
		}
		config := Config{
			Directory: replica.directory, Self: index, Key: replica.key,
			Dialer: c.network.Dial, Logger: replica.logger, Fail: func(err error) { failures <- err },
			ListVotedSegments: listVotedSegments, DialOptions: replica.dialOptions,
		}
		if c.hasRelays {
			config.Dialer, config.Relay = c.network.NewFaultyDialer(index), transport.NewRelay(index, replica.key)
		}
		service, err := openWithSettings(config, c.membership, replica.settings)
		require.NoError(c.t, err)
		acceptKey := func(ed25519.PublicKey) bool { return true }
		server, err := transport.NewServer(replica.key, acceptKey, append(replica.serverOptions, transport.WithReplicaKeys(acceptKey))...)
		require.NoError(c.t, err)
		service.Register(server)
		if c.hasRelays {
			replica.mesh = transport.NewMesh(transport.MeshConfig{
				Self: index, Key: replica.key, Dialer: config.Dialer, Relay: config.Relay, SetConnected: func(int, bool) {},
			})
			replica.mesh.Register(server)
			replica.mesh.SetMembership(c.membership)
			go func() { _ = server.Serve(config.Relay.GetListener()) }()
		}
		listener := c.network.Listen(c.membership.Replicas[index].Address)
		go func() { _ = server.Serve(listener) }()
		replica.Service, replica.server, replica.listener, replica.failures = service, server, listener, failures
	}
}

func (c *testCommittee) stopReplicas(indexes ...int) {
	for _, index := range indexes {
		if replica := c.replicas[index]; replica.Service != nil {
			replica.server.Stop()
			replica.listener.Close()
			replica.Close()
			if replica.mesh != nil {
				replica.mesh.Close()
			}
			replica.Service = nil
		}
	}
}

// wipeReplicas restarts replicas with empty disks.
func (c *testCommittee) wipeReplicas(indexes ...int) {
	c.stopReplicas(indexes...)
	for _, index := range indexes {
		c.replicas[index].setDisk(vfs.NewCrashableMem())
	}
	c.startReplicas(indexes...)
}

func (c *testCommittee) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

// disperseTexts disperses countPerAuthor distinct replies from each author, one after another.
func (c *testCommittee) disperseTexts(countPerAuthor int, authors ...int) []savedText {
	saved := make([]savedText, countPerAuthor*len(authors))
	errs := make([]error, len(saved))
	ctx := c.newContext()
	var group sync.WaitGroup
	for position, author := range authors {
		group.Go(func() {
			for index := position * countPerAuthor; index < (position+1)*countPerAuthor; index++ {
				saved[index] = savedText{author: author, text: rationaletest.GenerateText(c.textCount+index, 2000+index)}
				saved[index].locator, errs[index] = c.replicas[author].Disperse(ctx, saved[index].text)
			}
		})
	}
	group.Wait()
	c.textCount += len(saved)
	require.NoError(c.t, errors.Join(errs...))
	return saved
}

func (c *testCommittee) requireRetrievable(reader int, saved []savedText) {
	c.t.Helper()
	ctx := c.newContext()
	for _, expected := range saved {
		text, err := c.replicas[reader].Retrieve(ctx, expected.author, expected.locator)
		require.NoError(c.t, err)
		require.Equal(c.t, expected.text, text)
	}
}

// hasShards reports whether holder has an intact shard of every reply. It queues no repair.
func (c *testCommittee) hasShards(holder int, saved []savedText) bool {
	replica := c.replicas[holder]
	for _, expected := range saved {
		shard, err := replica.store.PeekShard(codec.SegmentID{Number: expected.locator.Segment, Author: uint32(expected.author)})
		if err != nil || replica.view.GetHolders().CheckShard(shard, holder) != nil {
			return false
		}
	}
	return true
}

func (c *testCommittee) waitForShards(saved []savedText, holders ...int) {
	c.t.Helper()
	for _, holder := range holders {
		require.Eventually(c.t, func() bool { return c.hasShards(holder, saved) }, testTimeout, 10*time.Millisecond, "holder %d", holder)
	}
}

func waitUntil(t testing.TB, description string, isReached func() bool) {
	t.Helper()
	require.Eventually(t, isReached, testTimeout, 5*time.Millisecond, description)
}

// storeHighRateTexts gives the running replicas one reply of each author, as an earlier release dispersed it.
func (c *testCommittee) storeHighRateTexts(authors ...int) (saved []savedText) {
	for _, author := range authors {
		c.textCount++
		text, id := rationaletest.GenerateText(c.textCount, 2000), codec.SegmentID{Number: uint64(c.textCount), Author: uint32(author)}
		codec.PackSegment([][]byte{text}, nil, func(segment []byte) {
			for holder, shard := range encodeInCode(codec.NewCoder(len(c.replicas), false), id, true, segment) {
				if replica := c.replicas[holder]; replica.Service != nil {
					_, err := replica.store.AppendShards([]*wire.Shard{shard})
					require.NoError(c.t, err)
				}
			}
		})
		saved = append(saved, savedText{author, codec.Locator{Segment: id.Number, Digest: sha256.Sum256(text)}, text})
	}
	return saved
}

func (r *testReplica) countQueuedRepairs(source int) int {
	queued, _ := r.store.ListRepairs(source, nil, 2*shardstore.MaxPageEntries, func(codec.SegmentID) bool { return true })
	return len(queued)
}

// logWatcher signals each log line that contains text.
type logWatcher struct {
	text    string
	matches chan struct{}
}

func (w logWatcher) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(w.text)) {
		wakeup.Send(w.matches)
	}
	return len(line), nil
}

// watchLog returns a channel that signals when the replica logs text after its next start.
func (r *testReplica) watchLog(text string) <-chan struct{} {
	watcher := logWatcher{text, make(chan struct{}, 1)}
	r.logger = slog.New(slog.NewTextHandler(watcher, nil))
	return watcher.matches
}

// storeSegments puts segments of all authors directly into the stores of the running replicas.
func (c *testCommittee) storeSegments(segmentCount, segmentBytes int, isHighRate bool) (saved []savedText) {
	coder, content := codec.NewCoder(len(c.replicas), false), rationaletest.GenerateText(1, segmentBytes+segmentCount)
	for numbers := range slices.Chunk(rationaletest.ListRange(0, segmentCount), 1+(8<<20)/segmentBytes) {
		batches := make([][]*wire.Shard, len(c.replicas))
		for _, number := range numbers {
			author := number % len(c.replicas)
			for holder, shard := range encodeInCode(coder, codec.SegmentID{Number: uint64(number), Author: uint32(author)}, isHighRate, content[number:][:segmentBytes]) {
				batches[holder] = append(batches[holder], shard)
			}
			saved = append(saved, savedText{author: author, locator: codec.Locator{Segment: uint64(number)}})
		}
		// A holder that stored later than the others would first rebuild its shards, and so hold them twice.
		var holders errgroup.Group
		for holder, replica := range c.replicas {
			if replica.Service != nil {
				holders.Go(func() error {
					_, err := replica.store.AppendShards(batches[holder])
					return err
				})
			}
		}
		require.NoError(c.t, holders.Wait())
	}
	return saved
}

// encodeInCode is Coder.EncodeSegment with a choice of the code.
func encodeInCode(coder *codec.Coder, id codec.SegmentID, isHighRate bool, segment []byte) []*wire.Shard {
	if !isHighRate {
		return coder.EncodeSegment(id, segment)
	}
	return coder.EncodeShards(&wire.Shard{Author: id.Author, Segment: id.Number, DataShardCount: uint32(coder.HighRate.DataShardCount)}, segment)
}
