package bench

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/bench/history"
	"github.com/lorvane/quorate/internal/concurrency/delay"
)

const (
	// TemporaryArchive is the element of Options.Archives for a directory beside the temporary cluster.
	TemporaryArchive = "temporary"

	archiveSampleInterval = 200 * time.Millisecond
	// archiveDrainTimeout exceeds the time for which a missing ballot keeps a tally open.
	archiveDrainTimeout = 2 * time.Minute
)

// ArchiveReport describes the first bucket. The lags are those of committee 0, from the certificate of a record.
type ArchiveReport struct {
	RecordLag    Percentiles `json:"record_lag_ms"`
	RationaleLag Percentiles `json:"rationale_lag_ms"`
	// CPUPerClaim and MaxRSSBytes are those of the archiver. BytesPerClaim is measured only in a directory.
	CPUPerClaim   *float64 `json:"cpu_ms_per_claim"`
	MaxRSSBytes   *float64 `json:"max_rss_bytes"`
	BytesPerClaim *float64 `json:"bytes_per_claim"`
	// VerifiedClaims and MissingRationales are results of the offline verification.
	VerifiedClaims    uint64 `json:"verified_claims"`
	MissingRationales uint64 `json:"missing_rationales"`
}

func (t *target) resolveArchives(urls []string) (resolved []string) {
	for position, archiveURL := range urls {
		if archiveURL == TemporaryArchive {
			directory, _ := filepath.Abs(filepath.Join(t.workDirectory, fmt.Sprint("archive-", position))) // An error yields an invalid URL.
			archiveURL = (&url.URL{Scheme: "file", Path: directory}).String()
		}
		resolved = append(resolved, archiveURL)
	}
	return resolved
}

// archiveSample holds the sizes of committee 0 at one offset.
type archiveSample struct {
	offset                          time.Duration
	certified, checkpoint, evidence uint64
}

// archiveMonitor runs an archiver and samples its progress.
type archiveMonitor struct {
	*run
	objects  bucket.Reader
	location cluster.ArchiveLocation
	samples  []archiveSample
	usage    nodeSeries
	// drained ends the sampling once the archive is complete, and finished is closed after that.
	drained, finished chan struct{}
}

// startArchiveMonitor returns nil if the run has no archive.
func (r *run) startArchiveMonitor(ctx context.Context) (_ *archiveMonitor, err error) {
	if len(r.Archives) == 0 {
		return nil, nil
	}
	m := &archiveMonitor{run: r, drained: make(chan struct{}), finished: make(chan struct{})}
	m.location, _ = cluster.ParseArchiveURL(r.target.config.Archives[0]) // Open repeats the error.
	if m.objects, err = bucket.Open(r.target.config.Archives[0]); err != nil {
		return nil, err
	}
	lease, err := r.target.acquirePorts(1)
	if err != nil {
		return nil, err
	}
	go m.collectSamples(ctx, lease.GetAddress(0))
	r.Logger.Info("starting the archiver", "metrics_address", lease.GetAddress(0))
	return m, r.target.children.StartArchiver("--metrics", lease.GetAddress(0))
}

func (m *archiveMonitor) collectSamples(ctx context.Context, metricsAddress string) {
	defer close(m.finished)
	httpClient := &http.Client{Timeout: scrapeTimeout}
	defer httpClient.CloseIdleConnections()
	var deadline time.Time
	for start := time.Now(); delay.Sleep(ctx, archiveSampleInterval); {
		sample := archiveSample{offset: time.Since(start)}
		sample.certified, _ = m.target.client.GetLogSize(ctx, 0)
		if view, err := archive.OpenNewestView(ctx, m.objects, m.target.config, 0); err == nil {
			sample.checkpoint = view.Checkpoint.Size
			sample.evidence, _ = archive.ReadCursor(ctx, m.objects, 0, view.Generation, archive.RecentCursor)
		}
		m.samples = append(m.samples, sample)
		m.usage.addSample(scrapeMetrics(ctx, httpClient, metricsAddress))
		select {
		case <-m.drained:
			if deadline.IsZero() {
				deadline = time.Now().Add(archiveDrainTimeout + m.getExpiryIncrease())
			}
			if m.isComplete(ctx) || time.Now().After(deadline) {
				return
			}
		default:
		}
	}
}

func (m *archiveMonitor) isComplete(ctx context.Context) bool {
	for committee := range m.target.config.Committees {
		size, err := m.target.client.GetLogSize(ctx, committee)
		if next, _ := archive.ReadCursor(ctx, m.objects, committee, 0, archive.CompleteCursor); err != nil || next < size {
			return false
		}
	}
	return true
}

// waitUntilComplete returns once the archive has everything, or after archiveDrainTimeout.
func (m *archiveMonitor) waitUntilComplete() {
	if m != nil {
		close(m.drained)
		<-m.finished
	}
}

// verifyArchive records an error unless the bucket holds every decision, with every rationale of an honest replica.
func (m *archiveMonitor) verifyArchive(ctx context.Context) *ArchiveReport {
	if m == nil {
		return nil
	}
	report := &ArchiveReport{
		RecordLag:    m.measureLag(func(sample archiveSample) uint64 { return sample.checkpoint }),
		RationaleLag: m.measureLag(func(sample archiveSample) uint64 { return sample.evidence }),
	}
	for committee := range m.target.config.Committees {
		var summary archive.EvidenceSummary
		view, err := archive.OpenNewestView(ctx, m.objects, m.target.config, committee)
		if err == nil {
			summary, err = view.VerifyEvidence(ctx)
		}
		report.VerifiedClaims, report.MissingRationales = report.VerifiedClaims+summary.IntactCount, report.MissingRationales+summary.MissingRationaleCount
		if err != nil {
			m.recorder.RecordUnexpectedError(fmt.Errorf("verify the archive: %w", err))
		}
	}
	decidedCount := uint64(0)
	for _, attempt := range m.recorder.GetAttempts() {
		if attempt.DecidedAt != history.Never {
			decidedCount++
		}
	}
	if report.VerifiedClaims < decidedCount || report.MissingRationales > report.VerifiedClaims*uint64(len(m.listByzantine())) {
		m.recorder.RecordUnexpectedError(fmt.Errorf("the archive holds %d of %d decisions, and lacks %d rationales", report.VerifiedClaims, decidedCount, report.MissingRationales))
	}
	claimCount := float64(max(1, report.VerifiedClaims))
	if m.usage.last != nil {
		report.CPUPerClaim, report.MaxRSSBytes = new(roundFigure(1000*m.usage.last.cpuSeconds/claimCount)), new(float64(m.usage.peak.RSSBytes))
	}
	if m.location.Directory != "" {
		report.BytesPerClaim = new(roundFigure(float64(measureDiskBytes([]monitoredNode{{dataDirectory: m.location.Directory}})) / claimCount))
	}
	return report
}

// measureLag returns, over the samples in which the log has grown, the time until getSize reached that log size.
func (m *archiveMonitor) measureLag(getSize func(archiveSample) uint64) Percentiles {
	var lags []time.Duration
	for position := 1; position < len(m.samples); position++ {
		if sample, later := m.samples[position], m.samples[position:]; sample.certified > m.samples[position-1].certified {
			found := slices.IndexFunc(later, func(other archiveSample) bool { return getSize(other) >= sample.certified })
			if found < 0 {
				found = len(later) - 1
			}
			lags = append(lags, later[found].offset-sample.offset)
		}
	}
	return computePercentiles(lags)
}
