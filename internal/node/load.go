package node

// The load is the fullest of the node's queues, as a fraction of its limit.
const (
	// overloadLoad makes the node ask clients to refuse new claims before they sign them.
	overloadLoad = 1.0
	// refusalLoad makes the node refuse submissions, from clients that ignore the request too.
	refusalLoad = 1.5

	undecidedCountLimit = 50_000
	claimBytesLimit     = 256 << 20
	replyBytesLimit     = 64 << 20
	queuedBytesLimit    = 4 << 20
)

func (n *node) getLoad() float64 {
	current := n.view.Load()
	claimBytes, replyBytes := n.voter.GetBacklog()
	return max(
		float64(current.undecidedCount)/undecidedCountLimit,
		float64(claimBytes)/claimBytesLimit,
		float64(replyBytes)/replyBytesLimit,
		float64(current.queuedBytes)/queuedBytesLimit,
	)
}
