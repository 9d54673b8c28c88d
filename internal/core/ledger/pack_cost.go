package ledger

import (
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxChargedPacks, like the packs of the recent records, fits into the cache of a recordlog.Log.
const maxChargedPacks = 32

// chargePackRead adds the time for decoding the pack of an old row's record, unless this commit has just paid for that.
// A replica could otherwise replay old batches at many times their estimated cost. row may be nil.
func (e *execution) chargePackRead(row *wire.ClaimRow) {
	limits := &e.GetRules().Ledger
	if row == nil || !limits.PacksRecords {
		return
	}
	recordIndex := claimindex.GetNewestIndex(row)
	if recordIndex+limits.RecentRecordCount >= e.GetLogSize() || e.chargedPacks[recordIndex/recordlog.PackSize] {
		return
	}
	if len(e.chargedPacks)%maxChargedPacks == 0 {
		e.chargedPacks = map[uint64]bool{}
	}
	e.chargedPacks[recordIndex/recordlog.PackSize] = true
	e.state.ReplayMicroseconds += limits.PackMicroseconds
}
