package voter

import (
	"time"

	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/node/model"
)

// The latency of a reply correlates with its answer, so by default calls do not race. One backup call covers
// a lost request. Its answer is used only if the primary call fails or can no longer reach the tally.

// backupMargin is the time before the expiry, beyond the delay of a vote, at which a backup call's answer is used.
// It covers a pause that is too short to be detected.
const backupMargin = timing.PauseThreshold + updateInterval

// getTimeUntilBackupCall requires the evaluator's mutex.
func (r *race) getTimeUntilBackupCall() time.Duration {
	e := r.evaluator
	return r.startTime + max(r.attempt.Policy.GetAnswerWindow(), 2*e.hedging.latency.median) - e.now
}

func (r *race) countDueBackupCalls() int {
	e := r.evaluator
	e.lockState()
	defer e.mutex.Unlock()
	// Without a reply to any other call, the model may only be slow.
	if r.settings.Hedging == model.HedgingOff || r.attempt.isDecided.Load() || e.hedging.latency.median == 0 || r.getTimeUntilBackupCall() > 0 {
		return 0
	}
	return 1
}
