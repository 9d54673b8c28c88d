package voting

import "time"

const (
	// fetchBytesPerSecond is the rate at which one peer serves blocks.
	fetchBytesPerSecond = 8 << 20
	// WindowMargin covers a backlog of toleratedFetchTime, which is 2 MiB and fits in one response.
	toleratedFetchTime = 250 * time.Millisecond
	// maxFetchTime is beyond the default expiry, and keeps a long overload from affecting later windows.
	maxFetchTime = 30 * time.Second
)

// fetchBacklog models an honest replica that must fetch every claim, because Byzantine entry nodes
// withhold their blocks from it. Only admitted claims count, so no replica can change the estimate.
// All times are on the voting clock.
type fetchBacklog struct {
	// endTime is when that replica has all claims that have been admitted.
	endTime time.Duration
	// lagEndTime is the end of the last period in which its backlog exceeded toleratedFetchTime.
	lagEndTime time.Duration
}

func (b *fetchBacklog) addBytes(now time.Duration, byteCount int) {
	b.endTime = min(max(b.endTime, now)+time.Duration(byteCount)*time.Second/fetchBytesPerSecond, now+maxFetchTime)
	if b.endTime-toleratedFetchTime > now {
		b.lagEndTime = b.endTime - toleratedFetchTime
	}
}
