package adversary

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/costly"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/transport"
)

const (
	// floodBudgetShare leaves space in each peer's budget for the replica's own blocks, so that it keeps voting.
	floodBudgetShare = 0.95
	// Bursts cost honest nodes more memory than an even flood does. They can also delay the replica's own votes.
	floodBurstCost = 20 << 20
	// streamFloodDuration is the interval of a node's notifications.
	streamFloodDuration = 200 * time.Millisecond
)

// costlyMessage has no known field, and encodes to exactly the bytes of its corpus entry.
type costlyMessage struct {
	wire.Message
	cost           int
	isWithinBounds bool
}

// costlyMessages maps a message descriptor to its []costlyMessage.
var costlyMessages sync.Map

// listCostlyMessages returns the corpus of the type of example.
func listCostlyMessages(example wire.Message) []costlyMessage {
	descriptor := example.ProtoReflect().Descriptor()
	if cached, found := costlyMessages.Load(descriptor); found {
		return cached.([]costlyMessage)
	}
	var messages []costlyMessage
	for _, entry := range costly.ReadCorpus(descriptor) {
		encoded, message := costly.Encode(entry.Fields, descriptor), example.ProtoReflect().New()
		message.SetUnknown(encoded)
		usage, err := wire.CheckBounds(encoded, example)
		messages = append(messages, costlyMessage{message.Interface().(wire.Message), transport.ComputeMessageCost(len(encoded), usage), err == nil})
	}
	costlyMessages.Store(descriptor, messages)
	return messages
}

func drawElement[Element any](elements []Element) Element { return elements[rand.IntN(len(elements))] }

// newExhauster votes like an honest replica. It sends the costliest known messages to every honest peer as fast as that
// peer reads them, orders the costliest items, gives them as half of its replies, and fills its streams with them.
func newExhauster(self identity, s *scenario.Scenario) behavior {
	budgets := map[int]*rate.Limiter{}
	for _, peer := range self.listHonestReplicas(s, self.getReplicaCount()) {
		budgets[peer] = rate.NewLimiter(floodBudgetShare*transport.PeerCostPerSecond, floodBurstCost)
	}
	var items []*wire.Item
	for _, message := range listCostlyMessages(&wire.Item{}) {
		if encoded := message.ProtoReflect().GetUnknown(); len(encoded) <= block.MaxItemBytes {
			items = append(items, decodeItem(encoded))
		}
	}
	itemLimiter := rate.NewLimiter(1, 1)
	return behavior{
		send: func(next transport.Sender, peer int, message *wire.PeerMessage) {
			next.Send(peer, message)
			for budget := budgets[peer]; budget != nil && budget.Tokens() > 0; {
				drawn := drawElement(listCostlyMessages(message))
				budget.ReserveN(time.Now(), min(drawn.cost, floodBurstCost))
				next.Send(peer, drawn.Message.(*wire.PeerMessage))
			}
		},
		takeItems: func() []*wire.Item {
			if !itemLimiter.Allow() {
				return nil
			}
			return []*wire.Item{drawElement(items)}
		},
		intercept: func(_ any, handle func() (any, error)) (any, error) {
			response, err := handle()
			if err != nil || rand.IntN(2) == 0 || listCostlyMessages(response.(wire.Message)) == nil {
				return response, err
			}
			return drawElement(listCostlyMessages(response.(wire.Message))).Message, nil
		},
		followReply: floodStream,
	}
}

// floodStream omits the messages that would end the stream.
func floodStream(stream grpc.ServerStream, sent wire.Message) (err error) {
	messages := slices.DeleteFunc(slices.Clone(listCostlyMessages(sent)), func(message costlyMessage) bool { return !message.isWithinBounds })
	for start := time.Now(); err == nil && len(messages) > 0 && time.Since(start) < streamFloodDuration; {
		err = stream.SendMsg(drawElement(messages).Message)
	}
	return err
}
