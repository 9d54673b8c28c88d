package node

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// archivedCheckpointTimeout is how long a start or a drafting client waits for the buckets. No decision may depend on them.
	archivedCheckpointTimeout       = 2 * time.Second
	archivedCheckpointRetryInterval = 10 * time.Second
	// maxBucketReadAge limits the use of an earlier successful read while a slow one is running.
	maxBucketReadAge = 10 * time.Second
)

// bucketRead is one attempt to read the checkpoint of a bucket. result and endTime are set before done is closed.
type bucketRead struct {
	done               chan struct{}
	startTime, endTime time.Time
	result             *wire.BucketState
}

// bucketInspector reads the checkpoints of buckets, with at most one read of each at a time.
type bucketInspector struct {
	ctx   context.Context
	tasks *sync.WaitGroup
	read  func(ctx context.Context, url string) (*wire.BucketState, error)

	mutex             sync.Mutex
	running, finished map[string]*bucketRead
}

// wasRead reports whether the last read of url has succeeded. It otherwise repeats that read in the background.
func (i *bucketInspector) wasRead(url string) bool {
	last := i.getFinishedRead(url)
	if last == nil || last.result.Error != "" && time.Since(last.endTime) > archivedCheckpointTimeout {
		i.startRead(url)
	}
	return last != nil && last.result.Error == ""
}

func (i *bucketInspector) getFinishedRead(url string) *bucketRead {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.finished[url]
}

func (i *bucketInspector) startRead(url string) *bucketRead {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.running[url] == nil {
		current := &bucketRead{done: make(chan struct{}), startTime: time.Now()}
		i.running[url] = current
		i.tasks.Go(func() {
			defer close(current.done)
			result, err := i.read(i.ctx, url)
			if err != nil {
				result = &wire.BucketState{Error: strings.ToValidUTF8(fmt.Sprintf("%.250s", err), "?")}
			}
			i.mutex.Lock()
			defer i.mutex.Unlock()
			current.result, current.endTime = result, time.Now()
			i.running[url], i.finished[url] = nil, current
		})
	}
	return i.running[url]
}

// inspectBuckets completes each of buckets, which has its URL. It returns after archivedCheckpointTimeout at the latest.
func (i *bucketInspector) inspectBuckets(buckets []*wire.BucketState) {
	var reads []*bucketRead
	for _, state := range buckets {
		reads = append(reads, i.startRead(state.Url))
	}
	for position, state := range buckets {
		select {
		case <-reads[position].done:
		case <-time.After(time.Until(reads[position].startTime.Add(archivedCheckpointTimeout))):
		}
		last := i.getFinishedRead(state.Url)
		if state.IsPending = last == nil || last.result.Error == "" && time.Since(last.endTime) > maxBucketReadAge; !state.IsPending {
			state.LogSize, state.IsContradicting, state.Error = last.result.LogSize, last.result.IsContradicting, last.result.Error
		}
	}
}

// showArchivedCheckpoints gives the replica the checkpoint of each bucket, which reveals a rollback of all machines.
// It returns after archivedCheckpointTimeout at the latest, and leaves the remaining buckets to tasks.
func (n *node) showArchivedCheckpoints(ctx context.Context, tasks *sync.WaitGroup) {
	n.bucketInspector = &bucketInspector{
		ctx: ctx, tasks: tasks, read: n.showArchivedCheckpoint, running: map[string]*bucketRead{}, finished: map[string]*bucketRead{},
	}
	listUnread := func() []string {
		n.executor.mutex.Lock()
		defer n.executor.mutex.Unlock()
		return n.listUnreadBuckets()
	}
	var buckets []*wire.BucketState
	for _, url := range listUnread() {
		buckets = append(buckets, &wire.BucketState{Url: url})
	}
	n.bucketInspector.inspectBuckets(buckets)
	// The archive watcher reports a bucket that stays unreadable.
	tasks.Go(func() {
		for isDone := false; !isDone; {
			isDone = len(listUnread()) == 0 || !delay.Sleep(ctx, archivedCheckpointRetryInterval)
		}
	})
}

// listUnreadBuckets returns the current buckets whose checkpoint the replica has not seen, and starts their reads.
// It requires n.executor.mutex.
func (n *node) listUnreadBuckets() []string {
	state := n.replica.GetLedger()
	laterURLs, _ := n.trustedCheckpoint.latest.Load().ListLaterArchives(state.GetGeneration(), state.GetLogSize())
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(slices.Concat(state.GetArchiveURLs(), laterURLs)))), n.bucketInspector.wasRead)
}

func (n *node) showArchivedCheckpoint(ctx context.Context, url string) (*wire.BucketState, error) {
	objects, err := bucket.Open(url)
	if err != nil {
		return nil, err
	}
	archived, err := archive.FindPublishedCheckpoint(ctx, objects, n.config.Cluster, n.config.Committee, n.view.Load().chain)
	if archived == nil {
		return &wire.BucketState{}, err
	}
	knownAcceptance := n.view.Load().lossAcceptance
	foreignErr := archived.CheckGenerationKnown(knownAcceptance)
	if foreignErr == nil {
		return n.showArchivedView(url, archived), nil
	}
	// If the node's machine was rolled back, the bucket also has the end of the node's own generation.
	if log, err := archive.OpenLog(ctx, objects, n.config.Cluster, n.config.Committee, n.view.Load().generation); err == nil && log.CheckGenerationKnown(knownAcceptance) == nil {
		if earlier, err := log.ReadView(ctx); err == nil {
			n.showArchivedView(url, earlier)
		}
	}
	return nil, fmt.Errorf("%w; if this cluster has accepted that loss, run quorate restore into empty data directories", foreignErr)
}

func (n *node) showArchivedView(url string, archived *archive.View) *wire.BucketState {
	defer n.executor.requestAdvance()
	n.executor.mutex.Lock()
	defer n.executor.mutex.Unlock()
	state, err := n.replica.ExchangeHistory(&wire.HistoryReport{Checkpoints: [][]byte{archived.GetNote()}, EpochCertificates: archived.GetChain().EncodedCertificates})
	if err != nil {
		n.logger.Warn("the node's epochs do not verify the archived checkpoint", "archive", url, "error", err)
	}
	return &wire.BucketState{
		LogSize:         n.countUnvoidedRecords(archived.Generation, archived.Checkpoint.Size),
		IsContradicting: err != nil || !state.IncludesCheckpoints && state.LogSize >= archived.Checkpoint.Size,
	}
}

// countUnvoidedRecords returns how many of the first size records of generation the last accepted loss may have kept.
// It requires n.executor.mutex.
func (n *node) countUnvoidedRecords(generation uint32, size uint64) uint64 {
	if acceptance, err := checkpoint.ParseLossAcceptance(n.replica.GetLossAcceptance()); err == nil && generation < acceptance.Generation {
		return min(size, acceptance.Size)
	}
	return size
}

// describeArchive completes the buckets in the state of a halted replica, and adds those that the node has used after that log.
func (n *node) describeArchive(state *wire.HistoryState) {
	laterURLs, listedLogSize := n.trustedCheckpoint.latest.Load().ListLaterArchives(state.LogGeneration, state.LogSize)
	for _, url := range laterURLs {
		state.Buckets = append(state.Buckets, &wire.BucketState{Url: url, ListedLogSize: listedLogSize})
	}
	n.bucketInspector.inspectBuckets(state.Buckets)
	for _, inspected := range state.Buckets {
		state.ArchivedLogSize = max(state.ArchivedLogSize, inspected.LogSize)
		state.HasUnreadBucket = state.HasUnreadBucket || inspected.IsPending || inspected.Error != ""
	}
}
