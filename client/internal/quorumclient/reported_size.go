package quorumclient

import (
	"context"
	"time"
)

// sizeConfirmationTimeout is how long a node's certified size can lack the reports of f other nodes before
// the client asks that node for the certificate.
const sizeConfirmationTimeout = 250 * time.Millisecond

// proveReportedSize raises the committee's certified size to size, if n can prove it. During a partition, a
// certificate that another client has returned may have reached fewer than f+1 nodes. Each node gets one
// request at a time, so a false report costs little.
func (n *Node) proveReportedSize(size uint64) {
	c := n.Committee
	if n.isProvingSize.Load() || size <= c.GetCertifiedSize() || n.isProvingSize.Swap(true) {
		return
	}
	c.Runtime.Workers.Go(func() {
		defer n.isProvingSize.Store(false)
		ctx, cancel := context.WithTimeout(c.Runtime.Lifetime, c.getReadCallTimeout())
		defer cancel()
		if c.Runtime.SleepUnlessClosed(ctx, sizeConfirmationTimeout) == nil && size > c.GetCertifiedSize() {
			_, _ = n.GetRecords(ctx, []uint64{size - 1}) // A valid reply becomes the trusted checkpoint.
		}
	})
}
