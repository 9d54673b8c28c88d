package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"time"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/sim/preload"
)

const preloadedReadCount = 5000

func (t *target) preloadNodes(ctx context.Context, options Options) error {
	nodes, err := deployment.LoadNodes(t.workDirectory)
	if err != nil {
		return err
	}
	start := time.Now()
	templatePath := cmp.Or(options.PreloadTemplate, filepath.Join(t.workDirectory, "preload"))
	if err := preload.PopulateNodes(ctx, nodes, options.PreloadCount, templatePath); err != nil {
		return fmt.Errorf("--preload: %w", err)
	}
	options.Logger.Info("preloaded", "decisions", options.PreloadCount, "duration", time.Since(start).Round(time.Millisecond))
	return nil
}

// readPreloaded compares random preloaded decisions, by quorum reads, with the generated ones. It
// returns the number of reads.
func (r *run) readPreloaded(ctx context.Context, fetch func(description string, call func() error)) int {
	indexes := make([]uint64, min(preloadedReadCount, r.PreloadCount))
	for position := range indexes {
		indexes[position] = rand.Uint64N(r.PreloadCount)
	}
	return forEach(ctx, indexes, readBackConcurrency, func(index uint64) {
		fetch(fmt.Sprint("preloaded decision ", index), func() error {
			result, err := r.target.client.Get(ctx, preload.FormatClaimID(index))
			if err == nil && !bytes.Equal(result.Certificate.Record, preload.GenerateRecord(index)) {
				return fmt.Errorf("the record is %s", result.Certificate.Record)
			}
			return err
		})
	})
}

// checkPreloadedLog detects a ready node that has replayed from round 1 instead of fetching a
// snapshot. Its recovery time would mean nothing.
func (r *run) checkPreloadedLog(ctx context.Context, node int) {
	if r.PreloadCount == 0 {
		return
	}
	current := scrapeMetrics(ctx, &http.Client{Timeout: scrapeTimeout}, r.target.nodes[node].metricsAddress)
	if current != nil && current.logSize < r.PreloadCount {
		r.recorder.RecordUnexpectedError(fmt.Errorf(
			"node %d is ready with %d records, fewer than the %d preloaded; start a wiped node only after its peers have pruned round 1", node, current.logSize, r.PreloadCount))
	}
}
