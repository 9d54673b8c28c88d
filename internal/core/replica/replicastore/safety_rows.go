package replicastore

import (
	"bytes"
	"errors"

	"github.com/lorvane/quorate/internal/core/kv"
)

// CopySafetyRows copies the rows that bind a replica and that no peer may be able to supply: its checkpoints, epochs,
// log generation and halt. The host calls it when it replaces a corrupt store by an empty one.
func CopySafetyRows(source, destination kv.LoggedStore) error {
	return errors.Join(
		copyRows(source, destination, PrefixEpoch, KeyLossAcceptance, KeyConflict),
		copyRows(source.GetLog(), destination.GetLog(), KeyLargestNote, KeySignedCheckpoint))
}

func copyRows(source, destination kv.Store, prefixes ...byte) (err error) {
	batch := destination.NewBatch()
	for _, prefix := range prefixes {
		err = errors.Join(err, source.Scan([]byte{prefix}, []byte{prefix + 1}, func(key, value []byte) bool {
			batch.Put(bytes.Clone(key), bytes.Clone(value))
			return true
		}))
	}
	return errors.Join(err, batch.Commit())
}
