// Package leasing reads and changes the leases that the nodes of one committee hold on items of the review queue.
package leasing

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/concurrency/combiner"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// readInterval bounds the rate of calls to each node, however many open pages ask for their item's holder.
const readInterval = 20 * time.Millisecond

var errWrongHolderCount = errors.New("the node did not report one holder for each queried index")

// Table is safe for concurrent use.
type Table struct {
	committee *quorumclient.Committee
	clientID  uint64
	version   atomic.Uint64
	reads     *combiner.Combiner[uint64, string]
}

// NewTable returns the leases of committee.
func NewTable(committee *quorumclient.Committee) *Table {
	t := &Table{committee: committee, clientID: rand.Uint64()}
	t.reads = combiner.New(wire.MaxLeaseBatchCount, readInterval, t.readHolders)
	return t
}

// ReadHolder returns the holder of recordIndex that f+1 nodes of a quorum report, or an empty string.
func (t *Table) ReadHolder(ctx context.Context, recordIndex uint64) (string, error) {
	holder, err := t.reads.SubmitCall(ctx, recordIndex)
	if err != nil && ctx.Err() != nil {
		err = t.committee.ExplainFailure(quorumclient.GetContextError(ctx))
	}
	return holder, err
}

func (t *Table) readHolders(calls []*combiner.Call[uint64, string]) {
	ctx, cancel := t.committee.Runtime.LimitRead(context.Background())
	defer cancel()
	request := &wire.LeaseRequest{}
	for _, call := range calls {
		request.QueriedIndexes = append(request.QueriedIndexes, call.Request)
	}
	voters, replies, err := t.sendRequest(ctx, request, nil)
	for offset, call := range calls {
		var agreed string
		for _, reply := range replies {
			if holder := reply.Holders[offset]; holder != "" && countReports(replies, offset, holder) >= voters.WeakQuorumSize {
				agreed = holder
				break
			}
		}
		call.Finish(agreed, err)
	}
}

func countReports(replies []*wire.LeaseResponse, offset int, holder string) (reportCount int) {
	for _, reply := range replies {
		if reply.Holders[offset] == holder {
			reportCount++
		}
	}
	return reportCount
}

// ReleaseLeases ends the leases of holders, and returns the indexes that f+1 nodes of a quorum still report as leased.
func (t *Table) ReleaseLeases(ctx context.Context, holders []string) (leasedIndexes map[uint64]bool, _ error) {
	request := &wire.LeaseRequest{ListsLeasedIndexes: true}
	for _, holder := range holders {
		request.Updates = append(request.Updates, &wire.Lease{Holder: holder})
	}
	voters, replies, err := t.sendRequest(ctx, request, nil)
	reportCounts, leasedIndexes := map[uint64]int{}, map[uint64]bool{}
	for _, reply := range replies {
		slices.Sort(reply.LeasedIndexes)
		for _, recordIndex := range slices.Compact(reply.LeasedIndexes) {
			if reportCounts[recordIndex]++; reportCounts[recordIndex] == voters.WeakQuorumSize {
				leasedIndexes[recordIndex] = true
			}
		}
	}
	return leasedIndexes, err
}

// Outcome is the result of a request for one lease.
type Outcome int

// The values of Outcome. Undecided means that too few nodes have answered for either of the others.
const (
	Undecided Outcome = iota
	Granted
	Refused
)

// AcquireLeases returns the Outcome of each of leases. Granted takes the grants of a majority, so two holders
// cannot both succeed unless nodes lie or restart. It also takes fewer than f+1 refusals, so they cannot
// either if they hear from the same 2f+1 honest nodes. Refused takes f+1 refusals, so faulty nodes alone cannot cause it.
//
// A quorum of grants is not required, because with f nodes dead, one node's orphaned lease would then block the item.
func (t *Table) AcquireLeases(ctx context.Context, leases []*wire.Lease) (outcomes []Outcome, err error) {
	start, request := time.Now(), &wire.LeaseRequest{Updates: leases}
	for _, lease := range leases {
		request.QueriedIndexes = append(request.QueriedIndexes, lease.GetRecordIndex())
	}
	outcomes = make([]Outcome, len(leases))
	_, _, err = t.sendRequest(ctx, request, func(voters *quorumclient.Voters, replies []*wire.LeaseResponse) bool {
		isCertain := true
		for offset, lease := range leases {
			grantCount := countReports(replies, offset, lease.Holder)
			if len(replies)-grantCount >= voters.WeakQuorumSize {
				outcomes[offset] = Refused
			} else if 2*grantCount > len(voters.Nodes) {
				outcomes[offset] = Granted
			}
			isCertain = isCertain && (outcomes[offset] == Refused || grantCount >= voters.Quorum)
		}
		return isCertain || len(replies) >= voters.SelectNodes((*quorumclient.Node).IsResponsive).Count() || time.Since(start) >= quorumclient.CongestedHedgeDelay
	})
	return outcomes, err
}

// sendRequest returns the first replies of at least a quorum for which isSufficient, unless nil, returns true.
func (t *Table) sendRequest(
	ctx context.Context, request *wire.LeaseRequest, isSufficient func(*quorumclient.Voters, []*wire.LeaseResponse) bool,
) (polled *quorumclient.Voters, sufficient []*wire.LeaseResponse, _ error) {
	request.ClientId, request.Version = t.clientID, t.version.Add(1)
	err := quorumclient.PollNodes(ctx, t.committee, func(ctx context.Context, n *quorumclient.Node) (*wire.LeaseResponse, error) {
		if len(request.Updates) > 0 {
			// The slowest nodes need the update too, although nobody waits for them.
			var cancel context.CancelFunc
			ctx, cancel = t.committee.Runtime.LimitRead(t.committee.Runtime.Lifetime)
			defer cancel()
		}
		return callNode(ctx, n, request)
	}, func(voters *quorumclient.Voters, replies []*wire.LeaseResponse) bool {
		if len(replies) < voters.Quorum || isSufficient != nil && !isSufficient(voters, replies) {
			return false
		}
		polled, sufficient = voters, replies
		return true
	})
	return polled, sufficient, err
}

func callNode(ctx context.Context, n *quorumclient.Node, request *wire.LeaseRequest) (*wire.LeaseResponse, error) {
	response, err := n.GetService().UpdateLeases(ctx, request)
	if status.Code(err) == codes.Unimplemented {
		// A node of an earlier release counts as one that knows no other lease.
		response, err = &wire.LeaseResponse{Holders: make([]string, len(request.QueriedIndexes))}, nil
		for offset := range min(len(request.Updates), len(response.Holders)) {
			response.Holders[offset] = request.Updates[offset].Holder
		}
	}
	if err == nil && len(response.Holders) != len(request.QueriedIndexes) {
		return nil, errWrongHolderCount
	}
	return response, err
}
