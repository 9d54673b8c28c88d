package rationale

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/sim/simmodel"
	"github.com/lorvane/quorate/internal/testutil/memorynet"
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
	listVotedSegments func(cursor uint64) (VotedSegments, error)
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
	locator Locator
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
	t.Cleanup(func() { committee.stopReplicas(listRange(0, replicaCount)...) })
	return committee
}

func startTestCommittee(t testing.TB, replicaCount int) *testCommittee {
	committee := newTestCommittee(t, replicaCount)
	committee.startReplicas(listRange(0, replicaCount)...)
	return committee
}

func listRange(first, end int) (indexes []int) {
	for index := first; index < end; index++ {
		indexes = append(indexes, index)
	}
	return indexes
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

func generateText(seed, byteCount int) []byte {
	random, text := rand.NewPCG(uint64(seed), 1), make([]byte, 0, byteCount+8)
	for len(text) < byteCount {
		// Each byte is one of the letters a to p.
		text = binary.LittleEndian.AppendUint64(text, random.Uint64()&0x0f0f0f0f0f0f0f0f+0x6161616161616161)
	}
	return text[:byteCount:byteCount]
}

func generateProse(seed, byteCount int) []byte {
	return []byte(simmodel.GenerateClaim(1, uint64(seed), byteCount).Narrative)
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
				saved[index] = savedText{author: author, text: generateText(c.textCount+index, 2000+index)}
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
	reader := replica.store.files.newReader()
	defer reader.closeFile()
	for _, expected := range saved {
		stored, exists, _ := replica.store.index.findEntry(segmentID{expected.locator.Segment, uint32(expected.author)})
		if !exists {
			return false
		}
		if shard, err := reader.readRecord(stored); err != nil || replica.coder.checkShard(shard, holder) != nil {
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

// encodeInCode is encodeSegment with a choice of the code.
func (c *coder) encodeInCode(id segmentID, isHighRate bool, segment []byte) []*wire.Shard {
	if !isHighRate {
		return c.encodeSegment(id, segment)
	}
	return c.encodeShards(&wire.Shard{Author: id.author, Segment: id.number, DataShardCount: uint32(c.highRate.dataShardCount)}, segment)
}

// storeHighRateTexts gives the running replicas one reply of each author, as an earlier release dispersed it.
func (c *testCommittee) storeHighRateTexts(authors ...int) (saved []savedText) {
	for _, author := range authors {
		c.textCount++
		text, id := generateText(c.textCount, 2000), segmentID{uint64(c.textCount), uint32(author)}
		packSegment([][]byte{text}, nil, func(segment []byte) {
			for holder, shard := range newCoder(len(c.replicas), false).encodeInCode(id, true, segment) {
				if replica := c.replicas[holder]; replica.Service != nil {
					_, err := replica.store.appendShards([]*wire.Shard{shard})
					require.NoError(c.t, err)
				}
			}
		})
		saved = append(saved, savedText{author, Locator{id.number, sha256.Sum256(text)}, text})
	}
	return saved
}

func (r *testReplica) countQueuedRepairs(source int) int {
	queued, _ := r.store.index.listRepairs(source, nil, 2*maxPageEntries, func(segmentID) bool { return true })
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
	coder, content := newCoder(len(c.replicas), false), generateText(1, segmentBytes+segmentCount)
	for numbers := range slices.Chunk(listRange(0, segmentCount), 1+(8<<20)/segmentBytes) {
		batches := make([][]*wire.Shard, len(c.replicas))
		for _, number := range numbers {
			author := number % len(c.replicas)
			for holder, shard := range coder.encodeInCode(segmentID{uint64(number), uint32(author)}, isHighRate, content[number:][:segmentBytes]) {
				batches[holder] = append(batches[holder], shard)
			}
			saved = append(saved, savedText{author: author, locator: Locator{Segment: uint64(number)}})
		}
		for holder, replica := range c.replicas {
			if replica.Service != nil {
				_, err := replica.store.appendShards(batches[holder])
				require.NoError(c.t, err)
			}
		}
	}
	return saved
}
