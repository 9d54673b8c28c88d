package replica

import (
	"fmt"
	"time"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Message is an entry of Output.Messages.
type Message = peering.Message

// Broadcast as Message.Peer addresses every other voter and learner.
const Broadcast = peering.Broadcast

// StageID is an index into the result of GetStages.
type StageID int

// The stages of a replica.
const (
	OrdererStage StageID = iota
	ExecutorStage
	ServerStage
	StageCount
)

// Stage is one of the replica's state machines. The host serializes the calls of one stage, and may
// run different stages concurrently.
type Stage interface {
	// AcceptsMessage reports whether the stage must receive message. It is goroutine-safe.
	AcceptsMessage(message Inbound) bool
	// Receive processes a message from the authenticated replica peer.
	Receive(now time.Duration, peer int, message Inbound)
	// SetConnected reports that the connection to peer was established or lost.
	SetConnected(peer int, connected bool)
	// Advance runs everything that has become possible and returns the resulting work. An error is
	// a storage failure or a *Conflict of the replay, after which the host must stop.
	Advance(now time.Duration) (Output, error)
}

// Output is the work that Advance hands to the host, which must complete SyncAndSend before the next
// Advance of the same stage.
type Output struct {
	// UnsyncedStore, unless it is nil, must be synced before Messages are sent.
	UnsyncedStore kv.Store
	Messages      []peering.Message
	// An incarnation lists an attempt at most once in Requests.Attempts.
	voting.Requests
	Receipts []ledger.ClientReceipt
	// Deadline is the latest time for the next Advance.
	Deadline time.Duration

	// handOver, unless it is nil, gives another stage the results that must follow the sync.
	handOver func()
}

// SyncAndSend makes the stage's writes durable if it has to, and only then passes each message to send,
// and its results to the other stages. The node and the cluster simulation both call it, so the
// simulation's crash checks cover the order that the node uses. It may run concurrently with Receive.
//
// After an error nothing has been sent, and the host must stop: once an fsync has failed, the page
// cache no longer tells what is on disk.
func (o Output) SyncAndSend(send func(peering.Message)) error {
	if o.UnsyncedStore != nil {
		if err := o.UnsyncedStore.Sync(); err != nil {
			return fmt.Errorf("fsync failed: %w", err)
		}
	}
	for _, message := range o.Messages {
		send(message)
	}
	if o.handOver != nil {
		o.handOver()
	}
	return nil
}

// stage holds what the orderer and the executor each have of their own, and the parts that they share.
type stage struct {
	config Config
	self   int

	peers      peering.Table
	toExecutor *handoff[orderingState, executorWork]
	toOrderer  *handoff[executionState, ordererWork]

	store         *replicastore.FailStop
	now, nextTick time.Duration
	counters      Counters
	output        Output
}

// tryStartTick reports whether a tick is due, and then schedules the next one.
func (s *stage) tryStartTick() bool {
	if s.now < s.nextTick {
		return false
	}
	s.nextTick = s.now + peering.TickInterval
	return true
}

// requestSync makes the writes of the stage durable before its next output.
func (s *stage) requestSync() { s.output.UnsyncedStore = s.store }

func (s *stage) takeOutput() Output {
	output := s.output
	s.output = Output{}
	return output
}

func (s *stage) sendMessage(peer int, content *wire.PeerMessage) {
	s.output.Messages = append(s.output.Messages, peering.Message{Peer: peer, Content: content})
}

func (s *stage) sendMessages(messages []peering.Message) {
	s.output.Messages = append(s.output.Messages, messages...)
}

// sendResponse sends a message that peer has caused, and charges it to the budget of peer.
func (s *stage) sendResponse(peer int, response *wire.PeerMessage) {
	s.output.Messages = append(s.output.Messages, s.peers.ChargeResponse(s.now, peer, response))
}

func (s *stage) countRejection(isRejected bool) {
	if isRejected {
		s.counters.RejectedResponses++
	}
}
