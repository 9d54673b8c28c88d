package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
	for name, test := range map[string]struct {
		method                                             string
		limit, claimCount, narrativeBytes, maxFailureCount int
		bytesPerSecond                                     rate.Limit
	}{
		"default pages of claims":        {"GetCompactAudits", 0, 60, 60_000, 0, 250_000},
		"largest pages of claims":        {"GetCompactAudits", MaxExportLimit, 60, 60_000, 0, 250_000},
		"claims from an earlier release": {"GetAudit", 0, 60, 60_000, 0, 250_000},
		"records":                        {"ReadLog", 0, 600, 10, 2, 50_000},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t)
				for _, pending := range f.enqueueBurst(f.newClient(clientKey, Options{}), "A", test.claimCount, test.narrativeBytes) {
					_, err := pending.Wait(f.ctx)
					require.NoError(t, err)
				}
				reader := f.newClient(clientKey, Options{ReadTimeout: 8 * time.Second})
				f.limitReplies(test.method, test.bytesPerSecond)
				if test.method == "GetAudit" {
					limitRate := f.nodes[0].getScript().intercept
					f.setScript(0, replicaCount, script{intercept: func(call scriptedCall) (any, error) {
						if call.method == "GetCompactAudits" {
							return nil, status.Error(codes.Unimplemented, "the node is of an earlier release")
						}
						return limitRate(call)
					}})
				}
				defer time.Sleep(time.Minute) // The canceled replies end.
				recordCount, failureCount := 0, 0
				for cursor := ""; cursor != "" || recordCount == 0; {
					page, err := reader.ReadExport(t.Context(), ExportRequest{Claims: test.method != "ReadLog", Limit: test.limit}, cursor)
					if err != nil {
						failureCount++
						require.LessOrEqual(t, failureCount, test.maxFailureCount, err)
						continue
					}
					for _, line := range page.Lines {
						if line.Index != nil {
							require.EqualValues(t, recordCount, *line.Index)
							require.Equal(t, test.method != "ReadLog", line.Audit != nil)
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
