package replica

import (
	"fmt"

	"github.com/lorvane/quorate/internal/core/kv"
)

// SyncAndSend makes the replica's writes durable if o.Sync is set, and only then passes each
// message to send. The node and the cluster simulation both call it, so the simulation's crash
// checks cover the order that the node uses.
//
// After an error nothing has been sent, and the host must stop: once an fsync has failed, the page
// cache no longer tells what is on disk.
func (o Output) SyncAndSend(store kv.Store, send func(Message)) error {
	if o.Sync {
		if err := store.Sync(); err != nil {
			return fmt.Errorf("fsync failed: %w", err)
		}
	}
	for _, message := range o.Messages {
		send(message)
	}
	return nil
}
