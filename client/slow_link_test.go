package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/testutil/selection"
)

// limitReplies makes the replies to method of all nodes share one link.
func (f *fixture) limitReplies(method string, bytesPerSecond rate.Limit) {
	const packetBytes = 4096
	limiter := rate.NewLimiter(bytesPerSecond, packetBytes)
	f.setScript(0, replicaCount, interceptMethod(method, func(call scriptedCall) (any, error) {
		reply, err := call.serve()
		for sentBytes := 0; err == nil && sentBytes < reply.(interface{ SizeVT() int }).SizeVT(); sentBytes += packetBytes {
			time.Sleep(limiter.ReserveN(time.Now(), packetBytes).Delay())
			err = call.ctx.Err()
		}
		return reply, err
	}))
}

func TestExportFinishesOnSlowLink(t *testing.T) {
	selection.SkipUnlessSelected(t)
	for method, test := range map[string]struct {
		claimCount, narrativeBytes, maxFailureCount int
		bytesPerSecond                              rate.Limit
	}{"GetCompactAudits": {60, 60_000, 0, 250_000}, "ReadLog": {600, 10, 2, 50_000}} {
		t.Run(method, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t)
				for _, pending := range f.enqueueBurst(f.newClient(clientKey, Options{}), "A", test.claimCount, test.narrativeBytes) {
					_, err := pending.Wait(f.ctx)
					require.NoError(t, err)
				}
				reader := f.newClient(clientKey, Options{ReadTimeout: 8 * time.Second})
				f.limitReplies(method, test.bytesPerSecond)
				defer time.Sleep(time.Minute) // The canceled replies end.
				recordCount, failureCount := 0, 0
				for cursor := ""; cursor != "" || recordCount == 0; {
					page, err := reader.ReadExport(t.Context(), ExportRequest{Claims: method == "GetCompactAudits", Limit: MaxExportLimit}, cursor)
					if err != nil {
						failureCount++
						require.LessOrEqual(t, failureCount, test.maxFailureCount, err)
						continue
					}
					for _, line := range page.Lines {
						if line.Index != nil {
							require.EqualValues(t, recordCount, *line.Index)
							require.Equal(t, method == "GetCompactAudits", line.Audit != nil)
							recordCount++
						}
					}
					cursor = page.Cursor
				}
				require.GreaterOrEqual(t, recordCount, test.claimCount)
			})
		})
	}
}
