package admin

import (
	"errors"
	"fmt"
	"time"

	"github.com/lorvane/quorate/internal/core/ledger/replicated"
)

func (e *Executor) setRetentionHorizon(horizon time.Time) error {
	formatTime := func(unixMilliseconds int64) string {
		return replicated.ConvertMilliseconds(unixMilliseconds).Format(time.RFC3339Nano)
	}
	switch horizonMs := horizon.UnixMilli(); {
	case horizonMs <= 0:
		return errors.New("horizon is required")
	case horizonMs > e.state.TimeMs:
		return fmt.Errorf("horizon is after the certified time, %s", formatTime(e.state.TimeMs))
	case horizonMs < e.state.FirstTimeMs:
		// Data of format 1 has no time, so any horizon drops all of it, whatever its age.
		return fmt.Errorf("horizon is before the first certified time, %s", formatTime(e.state.FirstTimeMs))
	case horizonMs < e.state.RetentionHorizonMs:
		return fmt.Errorf("horizon is before the current horizon, %s", formatTime(e.state.RetentionHorizonMs))
	case horizonMs > e.state.RetentionHorizonMs:
		if err := e.checkLegalHolds(horizonMs); err != nil {
			return err
		}
		e.raiseRetentionHorizon(horizonMs)
	}
	return nil
}

func (e *Executor) raiseRetentionHorizon(horizonMs int64) {
	if horizonMs > e.state.RetentionHorizonMs {
		e.state.RetentionHorizonMs, e.state.RetentionCommitIndex = horizonMs, e.state.CommitIndex
	}
}
