package leader

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/hyperledger/SmartBFT/pkg/types"

	"github.com/lorvane/quorate/internal/core/kv"
)

const (
	// keyDecision prefixes the stored decisions. It is the prefix of Quorate's blocks, so that both systems
	// write their large values once.
	keyDecision = 'B'
	// Every retainedDecisionCount decisions, those older than that count are deleted.
	retainedDecisionCount = 1024
	// fetchResponseBytes is the size beyond which a response takes no further decision.
	fetchResponseBytes = 4 << 20
)

type fetchResponse struct {
	peer    int
	content []byte
}

func getDecisionKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyDecision}, sequence)
}

func saveDecision(store kv.Store, sequence uint64, decision types.Decision) error {
	batch := store.NewBatch()
	batch.Put(getDecisionKey(sequence), encodeDecision(decision))
	if sequence%retainedDecisionCount == 0 {
		batch.DeleteRange([]byte{keyDecision}, getDecisionKey(sequence-retainedDecisionCount))
	}
	return batch.Commit()
}

// serveFetch sends the stored decisions from the sequence number in request.
func (o *orderer) serveFetch(peer int, request []byte) {
	firstSequence, _ := binary.Uvarint(request)
	var decisions [][]byte
	byteCount := 0
	err := o.store.Scan(getDecisionKey(firstSequence), []byte{keyDecision + 1}, func(_, value []byte) bool {
		decisions, byteCount = append(decisions, bytes.Clone(value)), byteCount+len(value)
		return byteCount < fetchResponseBytes
	})
	if err != nil {
		o.logger.Panicf("read decisions: %v", err)
	}
	o.sender.Send(peer, buildFrame(frameFetchResponse, encodeList(decisions...)))
}

// Sync implements api.Synchronizer. It asks the peers in turn, until one has sent all its newer
// decisions or more than f have none.
func (o *orderer) Sync() types.SyncResponse {
	o.deliveryMutex.Lock()
	defer o.deliveryMutex.Unlock()
	firstSequence, size := o.sequence.Load(), o.membership.GetSize()
	for offset := 1; offset <= o.membership.GetFaultLimit()+1 && o.sequence.Load() == firstSequence; offset++ {
		for o.fetchDecisions((o.self + offset) % size) {
		}
	}
	o.syncStore()
	o.logger.Warnf("synchronized from sequence %d to %d", firstSequence, o.sequence.Load())
	return types.SyncResponse{Latest: o.latest}
}

// fetchDecisions commits one response of peer, and reports whether peer may have more.
func (o *orderer) fetchDecisions(peer int) (hasMore bool) {
	firstSequence := o.sequence.Load() + 1
	o.sender.Send(peer, buildFrame(frameFetchRequest, binary.AppendUvarint(nil, firstSequence)))
	content := o.waitForFetchResponse(peer)
	decisions, _ := decodeList(content)
	for _, encoded := range decisions {
		decision, err := decodeDecision(encoded)
		if err != nil || o.verifier.verifyDecision(decision) != nil {
			return false
		}
		blocks, err := o.commitDecision(decision)
		if err != nil {
			o.logger.Panicf("deliver a fetched decision: %v", err)
		}
		for _, delivered := range blocks {
			_ = o.engine.Pool.RemoveRequest(identifyRequest(delivered.Header)) // It may never have been in the pool.
		}
	}
	return len(content) >= fetchResponseBytes && o.sequence.Load() >= firstSequence
}

// waitForFetchResponse returns nil after a timeout.
func (o *orderer) waitForFetchResponse(peer int) []byte {
	timeout := time.After(o.settings.LeaderTimeout / 4)
	for {
		select {
		case response := <-o.fetchResponses:
			if response.peer == peer {
				return response.content
			}
		case <-timeout:
			return nil
		}
	}
}
