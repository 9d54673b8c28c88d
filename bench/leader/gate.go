package leader

import (
	"sync"
	"time"

	"github.com/hyperledger/SmartBFT/pkg/types"
	"github.com/hyperledger/SmartBFT/smartbftprotos"
)

// gate holds consensus messages until SmartBFT has reached their view and sequence number.
// SmartBFT discards a message that is two sequence numbers early, and any early message at a view
// change or a rotation, so a follower that is briefly slow would have to stop and fetch decisions.
type gate struct {
	mutex sync.Mutex
	// limit holds the highest view and sequence number that pass.
	limit types.ViewAndSeq
	// isBypassed is set from a timeout until limit rises. SmartBFT must then see the later
	// messages, which tell it that it is behind.
	isBypassed bool
	changed    chan struct{}
}

func newGate() *gate { return &gate{changed: make(chan struct{})} }

// getPosition returns the zero position for a message that never waits.
func getPosition(message *smartbftprotos.Message) types.ViewAndSeq {
	prePrepare, prepare, commit, heartbeat := message.GetPrePrepare(), message.GetPrepare(), message.GetCommit(), message.GetHeartBeat()
	return types.ViewAndSeq{
		View: max(prePrepare.GetView(), prepare.GetView(), commit.GetView(), heartbeat.GetView()),
		Seq:  max(prePrepare.GetSeq(), prepare.GetSeq(), commit.GetSeq()),
	}
}

func (g *gate) isBeyondLimit(position types.ViewAndSeq) bool {
	return position.View > g.limit.View || position.Seq > g.limit.Seq
}

func (g *gate) raiseLimit(position types.ViewAndSeq) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isBeyondLimit(position) {
		close(g.changed)
		g.limit = types.ViewAndSeq{View: max(g.limit.View, position.View), Seq: max(g.limit.Seq, position.Seq)}
		g.isBypassed, g.changed = false, make(chan struct{})
	}
}

// waitForPosition returns once position passes, or after timeout without progress.
func (g *gate) waitForPosition(position types.ViewAndSeq, timeout time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for g.isBeyondLimit(position) && !g.isBypassed {
		changed := g.changed
		g.mutex.Unlock()
		select {
		case <-changed:
		case <-time.After(timeout):
		}
		g.mutex.Lock()
		g.isBypassed = g.isBypassed || changed == g.changed
	}
}
