package storage

import "time"

const (
	// ScrubInterval separates the starts of the passes that verify a node's stored data.
	ScrubInterval = 24 * time.Hour
	// ScrubPauseFactor relates the duration of a read to the pause after it, so that a disk stays mostly idle. It is the
	// only limit of a pass, because a fixed rate would make a pass over enough data exceed ScrubInterval.
	ScrubPauseFactor = 4
)

// GetCorruptionSignal returns a channel that is ready after a read has failed with kv.ErrUnreadableValue.
func (d *Directory) GetCorruptionSignal() <-chan struct{} { return d.database.valueCorrupted }
