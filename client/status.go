package client

import (
	"context"
	"fmt"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/client/internal/statusmerge"
	"github.com/lorvane/quorate/internal/concurrency/reservation"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// decisionsPerExclusion is the size of the largest exclusion record, in decisions with their certificates.
const decisionsPerExclusion = 100

// GetStatus returns the status of each committee. A status is not certified. It is merged from a
// quorum of reports so that each number lies between two honest reports, and each other value is
// one that an honest node reported.
func (c *Client) GetStatus(ctx context.Context) ([]record.Status, error) {
	return mapCommittees(c, func(committee *quorumclient.Committee) (record.Status, error) { return readStatus(ctx, committee) })
}

// GetCommitteeStatus is GetStatus for one committee.
func (c *Client) GetCommitteeStatus(ctx context.Context, committee int) (record.Status, error) {
	if err := c.checkCommittee(committee); err != nil {
		return record.Status{}, err
	}
	return readStatus(ctx, c.committees[committee])
}

// ListEvidence returns every exclusion record, with its evidence and certificate.
func (c *Client) ListEvidence(ctx context.Context) (_ []verify.Event, err error) {
	defer c.guardGeneration()(&err)
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	statuses, err := c.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	exclusionCount := 0
	for _, status := range statuses {
		exclusionCount += len(status.ExclusionRecords)
	}
	if err := reservation.Resize(ctx, exclusionCount*decisionsPerExclusion); err != nil {
		return nil, err
	}
	var events []verify.Event
	for index, status := range statuses {
		for _, recordIndex := range status.ExclusionRecords {
			proven, err := c.committees[index].FetchRecord(ctx, recordIndex)
			if err != nil {
				return nil, err
			}
			if proven.Entry.Exclusion == nil {
				return nil, quorumclient.NewUnavailableError(fmt.Errorf("record %d of committee %d is not an exclusion", recordIndex, index))
			}
			events = append(events, proven.BuildEvent())
		}
	}
	return events, nil
}

func readStatus(ctx context.Context, c *quorumclient.Committee) (record.Status, error) {
	ctx, cancel := c.Runtime.LimitRead(ctx)
	defer cancel()
	var status record.Status
	err := quorumclient.PollNodes(ctx, c, func(ctx context.Context, n *quorumclient.Node) (any, error) {
		report, _, err := readStatusReport(ctx, n)
		return report, err
	}, func(voters *quorumclient.Voters, reports []any) bool {
		if len(reports) < voters.Quorum {
			return false
		}
		var err error
		status, err = statusmerge.MergeReports(reports, voters.WeakQuorumSize)
		return err == nil
	})
	if err != nil {
		return record.Status{}, err
	}
	// A node's own notifications are newer than the ledger's view, and can only count against itself.
	for index := range (c.GetVoters().Set & (1<<len(status.Replicas) - 1)).All() {
		replica, health := &status.Replicas[index], c.GetNode(index).GetHealth()
		replica.Stalled = health.Stalled
		replica.ModelAvailable = replica.ModelAvailable && (health.ModelAvailable || !health.Reachable)
	}
	if status.ArchivedLogSize = nil; len(status.Archives) > 0 {
		status.ArchivedLogSize = new(min(c.GetArchivedSize(), status.LogSize))
	}
	status.FaultBudget = record.NewFaultBudget(status.Replicas)
	return status, nil
}

// readStatusReport returns the node's status as a decoded JSON object.
func readStatusReport(ctx context.Context, n *quorumclient.Node) (report any, membershipEpoch uint32, err error) {
	response, err := n.GetService().GetStatus(ctx, &wire.StatusRequest{})
	if err != nil {
		return nil, 0, err
	}
	report, err = statusmerge.DecodeReport(response.Status)
	return report, response.MembershipEpoch, err
}
