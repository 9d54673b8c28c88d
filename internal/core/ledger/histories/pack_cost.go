package histories

import (
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxChargedPacks, like the packs of the recent records, fits into the cache of a recordlog.Log.
const maxChargedPacks = 32

// ChargePackRead adds the time for decoding the pack of an old row's record, unless this commit has just paid for that.
// A replica could otherwise replay old batches at many times their estimated cost. row may be nil.
func (r *Reader) ChargePackRead(row *wire.ClaimRow) {
	limits := &r.state.GetRules().Ledger
	if row == nil || !limits.PacksRecords {
		return
	}
	recordIndex := claimindex.GetNewestIndex(row)
	if recordIndex+limits.RecentRecordCount >= r.log.GetSize() || r.chargedPacks[recordIndex/recordlog.PackSize] {
		return
	}
	if len(r.chargedPacks)%maxChargedPacks == 0 {
		r.chargedPacks = map[uint64]bool{}
	}
	r.chargedPacks[recordIndex/recordlog.PackSize] = true
	r.state.ReplayMicroseconds += limits.PackMicroseconds
}
