package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	watchInterval = 200 * time.Millisecond
	// idleWatchInterval applies while the bucket has every certified record.
	idleWatchInterval = 10 * time.Second
)

// WatchTarget is the state of the node that a Watcher serves.
type WatchTarget struct {
	URLs            []string
	Generation      uint32
	MembershipEpoch uint32
	LogSize         uint64
	CertifiedSize   uint64
	// ComputeRoot returns the root of the node's first size records. It fails if the node has fewer.
	ComputeRoot func(size uint64) ([32]byte, error)
}

// Watcher tells a node how many records the buckets hold. It is a prometheus.Collector.
type Watcher struct {
	Config    *cluster.Config
	Committee int
	GetTarget func() WatchTarget
	Logger    *slog.Logger

	// readings is indexed like WatchTarget.URLs.
	readings [cluster.MaxArchiveCount]atomic.Pointer[reading]

	mutex sync.Mutex
	// baseline is the first target of this process with the current URLs, generation and voters.
	baseline *WatchTarget
}

type reading struct {
	url        string
	generation uint32
	// size is that of the largest backfilled checkpoint that is certified and is a prefix of the node's log. It outlives a failure.
	size      uint64
	hasFailed bool
}

// raiseSize ignores a checkpoint that the node cannot compare with its log yet. A bucket with a longer fork of
// that log would otherwise release payments that it does not hold.
func (r *reading) raiseSize(target WatchTarget, archived checkpoint.Checkpoint) error {
	if archived.Size <= r.size || archived.Size > target.CertifiedSize || archived.Generation != target.Generation {
		return nil
	}
	root, err := target.ComputeRoot(archived.Size)
	if err != nil {
		return err
	}
	if root != archived.Root {
		return fmt.Errorf("the first %d archived records differ from the node's, which proves a fork", archived.Size)
	}
	r.size = archived.Size
	return nil
}

// findReading returns a reading of size 0 unless the stored one is of the bucket and the generation of target.
func (w *Watcher) findReading(target WatchTarget, position int) reading {
	if found := w.readings[position].Load(); found != nil && found.url == target.URLs[position] && found.generation == target.Generation {
		return *found
	}
	return reading{url: target.URLs[position], generation: target.Generation}
}

// GetWatermark returns the size of the largest backfilled checkpoint in any bucket, up to the certified size. Only a ready node may call it.
//
// A start, a loss acceptance and a change of the buckets discard the readings, and any record from before may have been
// released as a payment. So may any from before a change of the voters, whose quorum can lack every honest node that has
// reported it. The size is 0 until a bucket has all those records.
func (w *Watcher) GetWatermark() *wire.ArchiveWatermark {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	target := w.GetTarget()
	if w.baseline == nil || w.baseline.Generation != target.Generation || w.baseline.MembershipEpoch != target.MembershipEpoch || !slices.Equal(w.baseline.URLs, target.URLs) {
		w.baseline = &WatchTarget{URLs: target.URLs, Generation: target.Generation, MembershipEpoch: target.MembershipEpoch, LogSize: target.LogSize}
	}
	if len(target.URLs) == 0 {
		return &wire.ArchiveWatermark{Generation: target.Generation, RequiredSize: target.LogSize}
	}
	var size uint64
	for position := range target.URLs {
		size = max(size, min(w.findReading(target, position).size, target.CertifiedSize))
	}
	if size < w.baseline.LogSize {
		size = 0
	}
	return &wire.ArchiveWatermark{Generation: target.Generation, Size: &size, RequiredSize: max(size, w.baseline.LogSize)}
}

// Run polls the buckets until ctx ends. No bucket waits for another.
func (w *Watcher) Run(ctx context.Context) {
	var polls sync.WaitGroup
	for position := range w.readings {
		polls.Go(func() { w.pollBucket(ctx, position) })
	}
	polls.Wait()
}

func (w *Watcher) pollBucket(ctx context.Context, position int) {
	var (
		objects  bucket.Reader
		log      *Log
		previous reading
		// pending is the oldest checkpoint that was beyond the node's log when it was read.
		pending  checkpoint.Checkpoint
		readTime time.Time
		warnings = rate.Sometimes{Interval: time.Minute}
	)
	for delay.Sleep(ctx, delay.GetTimeToMultiple(watchInterval)) {
		target := w.GetTarget()
		if position >= len(target.URLs) {
			continue
		}
		current := w.findReading(target, position)
		if current.url != previous.url || current.generation != previous.generation {
			objects, log, pending = nil, nil, checkpoint.Checkpoint{}
		} else if current.size >= target.CertifiedSize && time.Since(readTime) < idleWatchInterval {
			continue
		}
		var (
			view *View
			err  error
		)
		if objects == nil {
			objects, err = bucket.Open(current.url)
		}
		if err == nil && log == nil {
			log, err = OpenLog(ctx, objects, w.Config, w.Committee, current.generation)
		}
		if err == nil {
			view, err = log.ReadView(ctx)
		}
		if err == nil && view.Checkpoint.Size > current.size {
			err = view.CheckBackfill(ctx)
		}
		if err == nil {
			target = w.GetTarget()
			err = errors.Join(current.raiseSize(target, pending), current.raiseSize(target, view.Checkpoint))
			if pending.Size <= target.CertifiedSize {
				pending = view.Checkpoint
			}
		}
		// A bucket lacks its checkpoint, and then the backfill, until the archiver has filled it.
		if current.hasFailed = err != nil && !errors.Is(err, bucket.ErrNotFound); current.hasFailed && ctx.Err() == nil {
			warnings.Do(func() { w.Logger.Warn("cannot read the archive", "archive", current.url, "error", err) })
		}
		w.readings[position].Store(&current)
		previous, readTime = current, time.Now()
	}
}

var (
	archivedSizeMetric = prometheus.NewDesc("quorate_archived_log_size", "Records that the bucket holds without a gap.", []string{"archive"}, nil)
	readableMetric     = prometheus.NewDesc("quorate_bucket_readable", "1 unless the node's last read of the bucket's checkpoint has failed.", []string{"archive"}, nil)
)

// Describe implements prometheus.Collector.
func (*Watcher) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- archivedSizeMetric
	descriptions <- readableMetric
}

// Collect implements prometheus.Collector.
func (w *Watcher) Collect(metrics chan<- prometheus.Metric) {
	target := w.GetTarget()
	for position, url := range target.URLs {
		found, readable := w.findReading(target, position), 1.0
		if found.hasFailed {
			readable = 0
		}
		metrics <- prometheus.MustNewConstMetric(archivedSizeMetric, prometheus.GaugeValue, float64(found.size), url)
		metrics <- prometheus.MustNewConstMetric(readableMetric, prometheus.GaugeValue, readable, url)
	}
}
