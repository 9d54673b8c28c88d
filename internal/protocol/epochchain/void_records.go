package epochchain

import (
	"bytes"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// countVoidRecords returns how many records at the end of the log of state the chain's generation is not proved to have
// inherited. The only proof is the root of the accepted log, so a shorter log may be from another side of a fork at any record.
func (c *Chain) countVoidRecords(state *wire.HistoryState) uint64 {
	switch {
	case state.LogGeneration >= c.GetGeneration() || bytes.Equal(state.LogRoot, c.Acceptance.Root[:]):
		return 0
	case state.IncludesAcceptedLog && state.LogSize >= c.Acceptance.Size:
		return state.LogSize - c.Acceptance.Size
	}
	return state.LogSize
}

// CountValidRecords returns how many records at the start of the log of state no accepted loss can have voided.
func (c *Chain) CountValidRecords(state *wire.HistoryState) uint64 {
	if state == nil {
		return 0
	}
	return state.LogSize - c.countVoidRecords(state)
}
