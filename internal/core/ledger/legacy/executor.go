package legacy

import (
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/core/ledger/histories"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/ledger/recordwriter"
	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
)

// Executor applies the behavior of earlier rules versions to one commit.
type Executor struct {
	state     *replicated.State
	tallies   *tally.Set
	histories *histories.Reader
	records   *recordwriter.Writer
	log       *recordlog.Log
	index     *claimindex.Index

	ballots tally.BallotBuffer
}

// NewExecutor returns an Executor that works on the given parts of a ledger.
func NewExecutor(
	state *replicated.State, tallies *tally.Set, histories *histories.Reader, records *recordwriter.Writer,
	log *recordlog.Log, index *claimindex.Index,
) *Executor {
	return &Executor{
		state: state, tallies: tallies, histories: histories, records: records, log: log, index: index,
	}
}
