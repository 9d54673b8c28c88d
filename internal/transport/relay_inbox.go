package transport

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// pathCostPerSecond covers the honest frames that a forwardingBudget allows for one target.
const pathCostPerSecond = 16 << 20

// frameInbox holds the frames from one sender until they are processed. A third node causes each of them, so
// each such node has a path with its own queue, budget and goroutine. It can thus delay neither the stream of the
// sender nor another path.
type frameInbox struct {
	sender       int
	replicaCount atomic.Uint32
	// processFrame returns the cost of the frame.
	processFrame func(sender int, frame *wire.RelayFrame) int

	mutex sync.Mutex
	// paths is indexed by the origin of a frame, or by its target if the sender is the origin.
	paths [cluster.MaxReplicaCount]*framePath
}

type framePath struct {
	budget *costBudget
	// frames begins with the frame that is being processed.
	frames    []*wire.RelayFrame
	byteCount int
}

// pushFrame never blocks. It drops frame if its path is full, and the origin then resends it.
func (i *frameInbox) pushFrame(ctx context.Context, frame *wire.RelayFrame) {
	index := frame.GetOrigin()
	if int(index) == i.sender {
		index = frame.GetTarget()
	}
	if index >= i.replicaCount.Load() {
		return
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.paths[index] == nil {
		i.paths[index] = &framePath{budget: newCostBudget(pathCostPerSecond, pathCostPerSecond)}
	}
	path := i.paths[index]
	if path.byteCount >= originFrameBytes {
		return
	}
	path.byteCount += countWindowBytes(frame)
	if path.frames = append(path.frames, frame); len(path.frames) == 1 {
		go i.drainPath(ctx, path, frame)
	}
}

func (i *frameInbox) drainPath(ctx context.Context, path *framePath, frame *wire.RelayFrame) {
	for frame != nil && delay.Sleep(ctx, path.budget.chargeCost(i.processFrame(i.sender, frame))) {
		frame = i.advancePath(path)
	}
}

// advancePath removes the processed frame, and returns the next one or nil.
func (i *frameInbox) advancePath(path *framePath) *wire.RelayFrame {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	path.byteCount -= countWindowBytes(path.frames[0])
	if path.frames[0], path.frames = nil, path.frames[1:]; len(path.frames) == 0 {
		return nil
	}
	return path.frames[0]
}
