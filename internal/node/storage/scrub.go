package storage

import "time"

const (
	// ScrubInterval separates the passes that verify a node's stored data.
	ScrubInterval = 24 * time.Hour
	// scrubPauseFactor relates the duration of a read to the pause after it, so that a slow disk stays mostly idle.
	scrubPauseFactor = 4
	// scrubBytesPerSecond also bounds the passes after the first, for which no operator waits.
	scrubBytesPerSecond = 8 << 20
)

// ComputeScrubPause returns the pause of a scrubber that has read byteCount bytes in readDuration.
func ComputeScrubPause(byteCount int, readDuration time.Duration, isFirstPass bool) time.Duration {
	if isFirstPass {
		return scrubPauseFactor * readDuration
	}
	return max(scrubPauseFactor*readDuration, time.Duration(byteCount)*time.Second/scrubBytesPerSecond)
}

// GetCorruptionSignal returns a channel that is ready after a read has failed with kv.ErrUnreadableValue.
func (d *Directory) GetCorruptionSignal() <-chan struct{} { return d.database.valueCorrupted }
