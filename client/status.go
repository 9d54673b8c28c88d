package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const maxStatusBytes = 1 << 20

// GetStatus returns the status of each committee. A status is not certified. It is merged from a
// quorum of reports so that each number lies between two honest reports, and each other value is
// one that an honest node reported.
func (c *Client) GetStatus(ctx context.Context) ([]record.Status, error) {
	statuses := make([]record.Status, len(c.committees))
	var group errgroup.Group
	for index, committee := range c.committees {
		group.Go(func() (err error) {
			statuses[index], err = committee.readStatus(ctx)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return statuses, nil
}

// GetCommitteeStatus is GetStatus for one committee.
func (c *Client) GetCommitteeStatus(ctx context.Context, committee int) (record.Status, error) {
	if err := c.checkCommittee(committee); err != nil {
		return record.Status{}, err
	}
	return c.committees[committee].readStatus(ctx)
}

// ListEvidence returns every exclusion record, with its evidence and certificate.
func (c *Client) ListEvidence(ctx context.Context) ([]verify.Event, error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.ReadTimeout)
	defer cancel()
	statuses, err := c.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	var events []verify.Event
	for index, status := range statuses {
		for _, recordIndex := range status.ExclusionRecords {
			proven, err := c.committees[index].fetchRecord(ctx, recordIndex)
			if err != nil {
				return nil, err
			}
			if proven.entry.Exclusion == nil {
				return nil, newUnavailableError(fmt.Errorf("record %d of committee %d is not an exclusion", recordIndex, index))
			}
			events = append(events, proven.buildEvent())
		}
	}
	return events, nil
}

func (c *committee) readStatus(ctx context.Context) (record.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, c.client.options.ReadTimeout)
	defer cancel()
	type reply struct {
		replica int
		report  any
	}
	replies := make(chan reply)
	askNodes := func() {
		for _, n := range c.nodes {
			n.startCall(func(callContext context.Context) {
				response, err := n.getService().GetStatus(callContext, &wire.StatusRequest{})
				var report map[string]any
				if err != nil || len(response.Status) > maxStatusBytes || json.Unmarshal(response.Status, &report) != nil {
					return
				}
				select {
				case replies <- reply{n.index, report}:
				case <-ctx.Done():
				}
			})
		}
	}
	ticker := time.NewTicker(hedgeDelay)
	defer ticker.Stop()
	reports := map[int]any{}
	for askNodes(); ; {
		select {
		case received := <-replies:
			reports[received.replica] = received.report
			if len(reports) < c.quorum {
				continue
			}
			if status, err := mergeStatus(slices.Collect(maps.Values(reports)), c.witnessCount); err == nil {
				return status, nil
			}
		case <-ticker.C:
			askNodes()
		case <-ctx.Done():
			return record.Status{}, c.explainFailure(context.Cause(ctx))
		case <-c.client.lifetime.Done():
			return record.Status{}, newUnavailableError(context.Cause(c.client.lifetime))
		}
	}
}
