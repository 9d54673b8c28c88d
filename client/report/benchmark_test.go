package report

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/record"
)

var benchmarkClaimCount = flag.Int("claims", 3_000_000, "number of claims in the day of BenchmarkOneDay")

// generatedSource is a day of commits that are generated as they are read. Only the last has the hold payout_limit.
type generatedSource struct{ *fakeSource }

func (generatedSource) GetTailCursor(context.Context, uint64) (string, error) {
	return fmt.Sprint("v2.0.", *benchmarkClaimCount), nil
}

func (generatedSource) ReadFeed(_ context.Context, cursor string, limit int) (page client.Page, _ error) {
	position, _ := strconv.Atoi(strings.TrimPrefix(cursor, "v2.0."))
	for end := min(position+limit, *benchmarkClaimCount); position < end; position++ {
		instant := startTime.Add(24 * time.Hour / time.Duration(*benchmarkClaimCount) * time.Duration(position)).Truncate(time.Millisecond)
		decided := newCommit(fmt.Sprintf("CLM-2027-%012d", rand.Int64N(1e12)), instant, rand.Int64N(1_000_000))
		decided.Timing = &claim.Timing{BallotMilliseconds: make([]int64, 13)}
		decided.Timing.BallotMilliseconds[rand.IntN(13)], decided.Submitter.TokenName = claim.NoBallot, "claims-system"
		if position == *benchmarkClaimCount-1 {
			decided.Hold = claim.PayoutLimit
		}
		addToPage(&page, record.Entry{Decision: decided}, position)
	}
	page.Cursor = fmt.Sprint("v2.0.", position)
	return page, nil
}

// BenchmarkOneDay reports the slowest of several runs of each query, on an index that has just been opened.
func BenchmarkOneDay(b *testing.B) {
	directory, source, start := b.TempDir(), generatedSource{newFakeSource(1)}, time.Now()
	index := openIndex(b, directory, source)
	for {
		if _, err := index.SumPayments(b.Context(), Calendar{}); err == nil {
			break
		}
	}
	b.Logf("indexed %.0f claims a second", float64(*benchmarkClaimCount)/time.Since(start).Seconds())
	index.Close()
	<-index.stopped
	var byteCount int64
	require.NoError(b, filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, _ error) error {
		info, err := entry.Info()
		byteCount += info.Size()
		return err
	}))
	b.Logf("%d bytes a claim", byteCount/int64(*benchmarkClaimCount))
	index = openIndex(b, directory, source)

	listClaims := func(filter Filter, limit, expectedCount int) func() error {
		return func() error {
			page, err := index.ListClaims(b.Context(), filter, "", limit)
			require.Len(b, page.Claims, expectedCount)
			return err
		}
	}
	for name, query := range map[string]func() error{
		"only-the-last-claim": listClaims(Filter{Holds: []string{"payout_limit"}}, 100, 1),
		"first-100":           listClaims(Filter{}, 100, 100),
		"2000-of-1-in-1000":   listClaims(Filter{MinPayoutCents: new(int64(999_000))}, min(2000, *benchmarkClaimCount/1500), min(2000, *benchmarkClaimCount/1500)),
		"payments":            func() error { _, err := index.SumPayments(b.Context(), Calendar{}); return err },
		"sample-of-2000":      func() error { _, err := index.DrawSample(b.Context(), SampleQuery{Limit: 2000}); return err },
	} {
		b.Run(name, func(b *testing.B) {
			var durations []time.Duration
			for b.Loop() {
				start := time.Now()
				require.NoError(b, query())
				durations = append(durations, time.Since(start))
			}
			b.ReportMetric(float64(slices.Max(durations).Microseconds())/1000, "slowest-ms")
		})
	}
}
