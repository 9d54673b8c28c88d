package quorumclient

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// revocationList holds the revocations that the client has verified in one log generation.
type revocationList struct {
	mutex      sync.Mutex
	generation uint32
	verified   []record.Revocation
}

// addRecords appends the records that continue the list of generation, and returns that list.
func (l *revocationList) addRecords(generation uint32, records []*ProvenRecord) []record.Revocation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if generation > l.generation {
		l.generation, l.verified = generation, nil
	}
	for _, proven := range records {
		if next := proven.Entry.Revocation; next != nil && proven.generation == l.generation && next.Number == uint64(len(l.verified))+1 {
			l.verified = append(l.verified, *next)
		}
	}
	return slices.Clip(l.verified)
}

// ReadRevocations finishes once a quorum has executed no revocation beyond the verified ones. A
// certified record was executed by a quorum, and any two quorums share an honest node.
func (c *Committee) ReadRevocations(ctx context.Context) ([]record.Revocation, error) {
	err := PollNodesInEpoch(ctx, c, func(ctx context.Context, n *Node) (struct{}, uint32, error) {
		membershipEpoch, err := n.fetchRevocations(ctx)
		return struct{}{}, membershipEpoch, err
	}, func(voters *Voters, replies []struct{}) bool { return len(replies) >= voters.Quorum })
	if err != nil {
		return nil, err
	}
	return c.revocations.addRecords(c.GetGeneration(), nil), nil
}

// fetchRevocations succeeds once the client has verified every revocation that the node reports.
func (n *Node) fetchRevocations(ctx context.Context) (membershipEpoch uint32, err error) {
	c := n.Committee
	for knownCount := len(c.revocations.addRecords(c.GetGeneration(), nil)); ; {
		response, err := n.GetService().ListRevocations(ctx, &wire.RevocationsRequest{KnownCount: uint64(knownCount)})
		if status.Code(err) == codes.Unimplemented {
			return 0, nil // The node's release cannot execute a revocation.
		}
		if err != nil || len(response.RecordIndexes) == 0 {
			return response.GetMembershipEpoch(), err
		}
		records, err := n.GetRecords(ctx, response.RecordIndexes[:min(len(response.RecordIndexes), MaxRecordCount)])
		if err != nil {
			return 0, err
		}
		previousCount := knownCount
		if knownCount = len(c.revocations.addRecords(c.GetGeneration(), records)); knownCount <= previousCount {
			return 0, n.ReportInvalidReply(fmt.Errorf("record %d is not revocation %d", response.RecordIndexes[0], previousCount+1))
		}
	}
}
