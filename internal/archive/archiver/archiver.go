// Package archiver copies a cluster's certified records and their evidence to buckets. It keeps no local state and writes only
// conditionally, with the checkpoint last, so several archivers can share a bucket and any can stop at any point.
package archiver

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/concurrency/ticketlock"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
)

const (
	publishInterval  = 250 * time.Millisecond
	backfillInterval = time.Second
	scrubInterval    = 10 * time.Second
	settingsInterval = 2 * time.Second
	retryDelay       = time.Second
	subtreeCacheSize = 4096
	packLockCount    = 1021
)

// Options configures Run.
type Options struct {
	Config *cluster.Config
	Source Source
	Logger *slog.Logger
	// Registry is optional.
	Registry prometheus.Registerer
	// EvidenceDelay is the age from which a claim is archived. The default is DefaultEvidenceDelay.
	EvidenceDelay time.Duration
	// OpenBucket is optional; the default is bucket.Open.
	OpenBucket func(url string) (bucket.Bucket, error)

	// budget is that of each committee. Run derives it from the memory limit of the process, unless a test has set it.
	budget memoryBudget
}

// writer archives one committee in one bucket.
type writer struct {
	Options
	// bucketName is the URL of objects.
	bucketName   string
	otherBuckets []*otherBucket
	objects      bucket.Bucket
	committee    int
	recordCounts *prometheus.GaugeVec
	errorCounts  *prometheus.CounterVec
	// position is that of the bucket among those that share extents.
	position int
	extents  *extentCache
	uploads  *uploadHedger
	// cancelled is closed once another writer may own the gauges.
	cancelled <-chan struct{}
	// packLocks keeps the tasks from conflicting on an index. Packs share its elements.
	packLocks []ticketlock.Mutex

	// openGeneration sets the following fields while no task runs.
	generation uint32
	// inheritedSize is the number of records that the generation has kept of its predecessor.
	inheritedSize uint64
	log           *archive.Log
	subtreeRoots  *lru.Cache[[2]uint64, [32]byte]
	publisher     role
	fence         *fencedBucket
	// delegatedEnd is the complete cursor, or 0 after a failure of its step. The recent cursor leaves it the late ballots
	// on earlier records, so that a backlog of them is read once and delays no new claim.
	delegatedEnd *atomic.Uint64
	// confirmedUploads holds the range whose tiles confirmUploads has found. Only publishCheckpoint uses it, and Root is not set.
	confirmedUploads uploadCursor
}

// Run archives to the buckets that each committee's status names, until ctx ends. It logs, counts and retries every failure.
func Run(ctx context.Context, options Options) {
	if options.OpenBucket == nil {
		options.OpenBucket = bucket.Open
	}
	options.EvidenceDelay = cmp.Or(options.EvidenceDelay, DefaultEvidenceDelay)
	options.budget = cmp.Or(options.budget, newMemoryBudget(debug.SetMemoryLimit(-1)/int64(len(options.Config.Committees))))
	factory := promauto.With(options.Registry)
	recordCounts := factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "quorate_archiver_records", Help: "Records that are certified, that the backfill has yet to upload, or that the checkpoint or an evidence cursor covers.",
	}, []string{"archive", "committee", "state"})
	errorCounts := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "quorate_archiver_errors_total", Help: "Failed steps of each task.",
	}, []string{"archive", "committee", "task"})
	var committees sync.WaitGroup
	for committee := range options.Config.Committees {
		committees.Go(func() {
			followBuckets(ctx, writer{Options: options, committee: committee, recordCounts: recordCounts, errorCounts: errorCounts})
		})
	}
	committees.Wait()
}

// followBuckets runs a copy of template for each bucket of its committee. No bucket waits for another.
func followBuckets(ctx context.Context, template writer) {
	var (
		urls      []string
		writers   sync.WaitGroup
		cancel    = func() {}
		cancelled <-chan struct{}
	)
	_ = template.repeatStep(ctx, "settings", settingsInterval, func(ctx context.Context) error {
		status, err := template.Source.GetAdminStatus(ctx, template.committee)
		if err != nil || slices.Equal(status.Archives, urls) {
			return err
		}
		// A cancelled writer may be blocked on its bucket. It is as harmless as a second archiver.
		cancel()
		template.recordCounts.DeletePartialMatch(prometheus.Labels{"committee": strconv.Itoa(template.committee)})
		for _, dropped := range listDroppedBuckets(urls, status) {
			w := template
			w.bucketName = dropped.URL
			writers.Go(func() { w.finishDroppedBucket(ctx, dropped.RecordCount) })
		}
		urls = status.Archives
		template.Logger.Info("archiving", "committee", template.committee, "archives", urls)
		var writerContext context.Context
		writerContext, cancel = context.WithCancel(ctx)
		cancelled = writerContext.Done()
		extents := newExtentCache(template.Source, template.committee, len(urls), template.budget)
		for position, url := range urls {
			w := template
			w.bucketName, w.cancelled = url, cancelled
			for _, otherURL := range slices.Delete(slices.Clone(urls), position, position+1) {
				w.otherBuckets = append(w.otherBuckets, &otherBucket{url: otherURL})
			}
			w.getErrorCounter(lostEvidenceTask) // An alert sees an increase only after a sample of 0.
			w.position, w.extents, w.uploads = position, extents, new(uploadHedger)
			w.packLocks = make([]ticketlock.Mutex, packLockCount)
			writers.Go(func() { _ = w.repeatStep(writerContext, "open", retryDelay, w.archiveGeneration) })
		}
		return nil
	})
	cancel()
	writers.Wait()
}

// archiveGeneration runs the tasks of the current generation until it ends.
func (w *writer) archiveGeneration(ctx context.Context) error {
	if err := w.openGeneration(ctx); err != nil {
		return err
	}
	if err := w.uploadFirstSnapshot(ctx); err != nil {
		return ignoreError(err, errLogChanged)
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		return w.repeatStep(ctx, "owner", ownerInterval, func(ctx context.Context) error { return ignoreError(w.fence.renewLease(ctx), errTooFewNodes) })
	})
	tasks.Go(func() error { return w.repeatStep(ctx, "publish", publishInterval, w.publishCheckpoint) })
	tasks.Go(func() error {
		return w.repeatStep(ctx, "identity", identityInterval, (&identityTask{writer: w}).ensureIdentity)
	})
	tasks.Go(func() error { return w.repeatStep(ctx, "snapshot", snapshotInterval, w.archiveSnapshot) })
	tasks.Go(func() error { return w.repeatStep(ctx, "backfill", backfillInterval, w.backfillRecords) })
	tasks.Go(func() error { return w.repeatStep(ctx, "scrub", scrubInterval, w.scrubRecords) })
	for _, task := range w.newEvidenceTasks() {
		tasks.Go(func() error {
			return w.repeatStep(ctx, task.cursorName, task.getInterval(), task.advanceCursor)
		})
	}
	tasks.Go(func() error {
		return w.repeatStep(ctx, "scrub_evidence", scrubInterval, (&evidenceScrub{writer: w}).scrubEvidence)
	})
	tasks.Go(func() error {
		return w.repeatStep(ctx, "repair_for_eviction", scrubInterval, (&evictionRepair{writer: w}).repairBlockedPacks)
	})
	return ignoreError(tasks.Wait(), errLogChanged)
}

func (w *writer) openGeneration(ctx context.Context) error {
	manifest, err := w.openBucket(ctx)
	if err != nil {
		return err
	}
	if err := w.acquireOwnership(ctx); err != nil {
		return err
	}
	w.fence = &fencedBucket{Bucket: w.objects, writer: w}
	w.objects = w.fence
	if err := createJSON(ctx, w.objects, archive.GetManifestKey(w.committee, w.generation), manifest); err != nil {
		return err
	}
	if w.log, err = archive.OpenLog(ctx, w.objects, w.Config, w.committee, w.generation); err == nil {
		w.subtreeRoots, err = lru.New[[2]uint64, [32]byte](subtreeCacheSize)
	}
	return err
}

// openBucket writes nothing. It returns the manifest of the cluster's generation.
func (w *writer) openBucket(ctx context.Context) (manifest archive.Manifest, err error) {
	w.delegatedEnd, w.confirmedUploads = new(atomic.Uint64), uploadCursor{}
	if w.objects, err = w.OpenBucket(w.bucketName); err != nil {
		return manifest, err
	}
	// The source knows the generation only once a quorum has served it.
	if _, err := w.Source.GetLogSize(ctx, w.committee); err != nil {
		return manifest, err
	}
	membership, err := w.Config.NewMembership(w.committee)
	if err != nil {
		return manifest, err
	}
	manifest = archive.Manifest{FormatVersion: archive.FormatVersion, GenesisDigest: membership.GenesisDigest, LossAcceptance: w.Source.GetLossAcceptance(w.committee)}
	if manifest.IsRehearsal = w.Config.IsRehearsal; manifest.LossAcceptance != nil {
		acceptance, err := checkpoint.ParseLossAcceptance(manifest.LossAcceptance)
		if err != nil {
			return manifest, err
		}
		w.generation, w.inheritedSize = acceptance.Generation, acceptance.Size
	}
	// This refuses the archive of another cluster.
	_, err = archive.OpenNewestView(ctx, w.objects, w.Config, w.committee)
	return manifest, ignoreError(ignoreError(err, bucket.ErrNotFound), bucket.ErrUnavailable)
}

// repeatStep runs step until ctx ends or the generation changes. A conflict means that another archiver has made progress.
func (w *writer) repeatStep(ctx context.Context, task string, interval time.Duration, step func(context.Context) error) error {
	w.getErrorCounter(task) // An alert sees an increase only after a sample of 0.
	for ctx.Err() == nil {
		next := time.After(interval)
		err := ignoreError(step(ctx), bucket.ErrConflict)
		if errors.Is(err, errLogChanged) {
			return err
		}
		if err != nil && ctx.Err() == nil {
			w.reportFailure(task, err)
			next = time.After(max(interval, retryDelay))
		}
		select {
		case <-next:
		case <-ctx.Done():
		}
	}
	return nil
}

func (w *writer) reportFailure(task string, err error) {
	w.getErrorCounter(task).Inc()
	w.Logger.Error("cannot archive, and will retry", "archive", w.bucketName, "committee", w.committee, "task", task, "error", err)
}

func (w *writer) getErrorCounter(task string) prometheus.Counter {
	return w.errorCounts.WithLabelValues(w.bucketName, strconv.Itoa(w.committee), task)
}

func (w *writer) setGauge(state string, recordCount uint64) {
	select {
	case <-w.cancelled:
	default:
		w.recordCounts.WithLabelValues(w.bucketName, strconv.Itoa(w.committee), state).Set(float64(recordCount))
	}
}
