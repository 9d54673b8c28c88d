// Package orderingcompare runs two ordering protocols in virtual time, on one model of bandwidth,
// latency and CPU and against the same adversaries: the certified DAG of package consensus, and a
// prototype that sends headers apart from payloads. journal/ordering.md has the results.
package orderingcompare

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

const (
	replicaCount, faultLimit, quorum = 13, 4, 9

	fsyncDelay    = 2 * time.Millisecond
	messageCPU    = 60 * time.Microsecond
	signatureCPU  = 40 * time.Microsecond
	framingBytes  = 100
	itemInterval  = 10 * time.Millisecond
	loadDuration  = 6 * time.Second
	drainDuration = 6 * time.Second
)

// scenario describes one run. Byzantine replicas run the honest code, and alter what they send.
type scenario struct {
	// siteDelay is the one-way delay between three sites; each message also takes 1 to 2 ms.
	siteDelay      time.Duration
	bytesPerSecond int
	// itemBytes is what each honest replica submits in each itemInterval.
	itemBytes int

	byzantine             replicaset.Set
	isSilent, equivocates bool
	// splitsSupport shows each Byzantine block to so few replicas that its slot stays undecided.
	splitsSupport bool
	// leaderDelay holds back the block of a Byzantine leader.
	leaderDelay time.Duration
	// paddingBytes is the payload of each Byzantine block.
	paddingBytes int
}

type result struct {
	// medianLatency and maxLatency run from an item's submission to its execution on each honest replica.
	medianLatency, maxLatency, maxPause time.Duration
	// maxMegabits is the highest mean rate of an honest link, and cores the CPU of all honest replicas.
	maxMegabits, cores float64
}

// protocolNode is one replica. advance returns the time at which it must be called again.
type protocolNode interface{ advance() time.Duration }

type event struct {
	time time.Duration
	run  func()
}

type eventQueue []event

func (q eventQueue) Len() int           { return len(q) }
func (q eventQueue) Less(a, b int) bool { return q[a].time < q[b].time }
func (q eventQueue) Swap(a, b int)      { q[a], q[b] = q[b], q[a] }
func (q *eventQueue) Push(added any)    { *q = append(*q, added.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// resource is a link or a CPU that serves requests in order.
type resource struct{ freeTime, busyDuration time.Duration }

func (r *resource) reserveTime(now, duration time.Duration) time.Duration {
	r.freeTime, r.busyDuration = max(r.freeTime, now)+duration, r.busyDuration+duration
	return r.freeTime
}

type host struct {
	node                  protocolNode
	uplink, downlink, cpu resource
	timerTime             time.Duration
	// takenCount items have left the replica's queue.
	takenCount        int
	lastExecutionTime time.Duration
}

// payload stands for the items firstItem to endItem-1 of an honest author.
type payload struct{ firstItem, endItem, byteCount int }

type network struct {
	scenario
	now       time.Duration
	events    eventQueue
	hosts     [replicaCount]host
	delays    [replicaCount][replicaCount]time.Duration
	latencies []time.Duration
	maxPause  time.Duration
}

func (n *network) scheduleAt(at time.Duration, run func()) { heap.Push(&n.events, event{at, run}) }

func (n *network) advanceHost(index int) {
	h := &n.hosts[index]
	if deadline := min(h.node.advance(), n.now+time.Second); h.timerTime <= n.now || deadline < h.timerTime {
		h.timerTime = deadline
		n.scheduleAt(deadline, func() {
			if h.timerTime == deadline {
				n.advanceHost(index)
			}
		})
	}
}

// sendMessage runs deliver at the receiver after delay, both links and the receiver's CPU.
func (n *network) sendMessage(sender, receiver int, delay time.Duration, byteCount, signatureCount int, deliver func()) {
	if sender == receiver || n.isSilent && n.byzantine.Contains(sender) {
		return
	}
	transferTime, target := time.Duration(byteCount+framingBytes)*time.Second/time.Duration(n.bytesPerSecond), &n.hosts[receiver]
	n.scheduleAt(n.now+delay, func() {
		firstByteTime := n.hosts[sender].uplink.reserveTime(n.now, transferTime) - transferTime + n.delays[sender][receiver]
		n.scheduleAt(firstByteTime, func() {
			n.scheduleAt(target.downlink.reserveTime(n.now, transferTime), func() {
				cost := messageCPU + time.Duration(signatureCount)*signatureCPU + 2*time.Duration(byteCount)
				n.scheduleAt(target.cpu.reserveTime(n.now, cost), func() { deliver(); n.advanceHost(receiver) })
			})
		})
	})
}

// isShownTo reports whether receiver is Byzantine or among the first honestCount honest replicas,
// or sender hides nothing.
func (n *network) isShownTo(sender, receiver, honestCount int) bool {
	rank := (^n.byzantine & (1<<receiver - 1)).Count()
	return !n.splitsSupport || !n.byzantine.Contains(sender) || n.byzantine.Contains(receiver) || rank < honestCount
}

func (n *network) getBlockDelay(author int, round uint64) time.Duration {
	if n.byzantine.Contains(author) && int(round%replicaCount) == author {
		return fsyncDelay + n.leaderDelay
	}
	return fsyncDelay
}

func (n *network) takePayload(author, maxBytes int) payload {
	if n.byzantine.Contains(author) {
		return payload{byteCount: min(n.paddingBytes, maxBytes)}
	}
	h := &n.hosts[author]
	first := h.takenCount
	h.takenCount = min(int(min(n.now, loadDuration)/itemInterval), first+maxBytes/n.itemBytes)
	return payload{first, h.takenCount, (h.takenCount - first) * n.itemBytes}
}

func (n *network) recordExecution(replica int, executed payload) {
	if n.byzantine.Contains(replica) {
		return
	}
	h := &n.hosts[replica]
	for item := executed.firstItem; item < executed.endItem; item++ {
		n.latencies = append(n.latencies, n.now-time.Duration(item+1)*itemInterval)
		n.maxPause, h.lastExecutionTime = max(n.maxPause, n.now-h.lastExecutionTime), n.now
	}
}

// runScenario counts an item that is never executed with the latency drainDuration.
func runScenario(s scenario, newNode func(n *network, index int) protocolNode) result {
	n, random := &network{scenario: s}, rand.New(rand.NewPCG(1, 1))
	for index := range n.hosts {
		for peer := range n.hosts {
			n.delays[index][peer] = time.Millisecond + time.Duration(random.Int64N(int64(time.Millisecond)))
			if index%3 != peer%3 {
				n.delays[index][peer] += s.siteDelay
			}
		}
		n.hosts[index].node = newNode(n, index)
		n.scheduleAt(0, func() { n.advanceHost(index) })
	}
	honestCount := replicaCount - s.byzantine.Count()
	expectedCount := honestCount * honestCount * int(loadDuration/itemInterval)
	for len(n.latencies) < expectedCount && n.now < loadDuration+drainDuration {
		next := heap.Pop(&n.events).(event)
		n.now = next.time
		next.run()
	}
	n.latencies = append(n.latencies, slices.Repeat([]time.Duration{drainDuration}, expectedCount-len(n.latencies))...)
	slices.Sort(n.latencies)
	measured := result{medianLatency: n.latencies[expectedCount/2], maxLatency: n.latencies[expectedCount-1], maxPause: n.maxPause}
	for index, h := range n.hosts {
		if !s.byzantine.Contains(index) {
			utilization := max(h.uplink.busyDuration, h.downlink.busyDuration).Seconds() / n.now.Seconds()
			measured.maxMegabits = max(measured.maxMegabits, utilization*float64(s.bytesPerSecond)*8/1e6)
			measured.cores += h.cpu.busyDuration.Seconds() / n.now.Seconds()
		}
	}
	return measured
}
