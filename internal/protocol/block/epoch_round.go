package block

import (
	"cmp"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// EpochRound orders rounds across epochs, each of which starts again at the first round of the log generation.
type EpochRound struct {
	Epoch uint32
	Round uint64
}

// GetHeaderRound returns the round of header, or the zero value if header is nil.
func GetHeaderRound(header *wire.BlockHeader) EpochRound {
	return EpochRound{Epoch: header.GetEpoch(), Round: header.GetRound()}
}

// IsBefore reports whether e precedes other.
func (e EpochRound) IsBefore(other EpochRound) bool {
	return cmp.Or(cmp.Compare(e.Epoch, other.Epoch), cmp.Compare(e.Round, other.Round)) < 0
}

// GetReportRound returns the highest round of the sender of report.
func GetReportRound(report *wire.RecoveryReport) EpochRound {
	return EpochRound{Epoch: report.GetEpoch(), Round: report.GetHighestRound()}
}
