package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/rationale/dispersal"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/shardlayout"
	"github.com/lorvane/quorate/record"
)

// shardVerificationTimeout lets a node complete an erasure and a scan that each wait for a silent holder.
const shardVerificationTimeout = 20 * time.Second

// shardReport is one answer of a voter. Its err says why the voter is no verified holder.
type shardReport struct {
	client.ShardVerification
	replica int
	err     error
}

// checkShards returns nil once enough of the voters that stay have verified their shards of the rationales that the nodes
// still store. A voter without an answer counts as one without shards.
func (s *Session) checkShards(ctx context.Context, status record.Status, next *cluster.Membership) error {
	var polls sync.WaitGroup
	defer polls.Wait()
	ctx, cancel := context.WithTimeout(ctx, shardVerificationTimeout)
	defer cancel()
	voters, reports, problems := next.Previous.GetVoters(), make(chan shardReport), map[int]error{}
	for replica := range (voters & next.GetVoters()).All() {
		problems[replica] = errors.New("has not answered")
		polls.Go(func() { s.pollShardVerification(ctx, status, replica, voters&^next.GetVoters(), reports) })
	}
	change := shardlayout.Change{Next: next}
	for start := time.Now(); ; {
		// A node to which a new session has not connected yet is not known to be stopped.
		isConnected := time.Since(start) > connectTimeout
		if isConnected {
			change.Stopped = voters &^ replicaset.New(s.client.ListResponsiveNodes()[status.Committee]...)
		}
		err := s.checkLayouts(status, change)
		if err == nil || isConnected && (!errors.Is(err, shardlayout.ErrTooFewHolders) || len(problems) == 0) {
			return err
		}
		select {
		case report := <-reports:
			if problems[report.replica] = report.err; report.err == nil {
				delete(problems, report.replica)
				change.Verified.Add(report.replica)
				change.HighRateHolders.SetMember(report.replica, report.HasHighRateSegments)
			}
		case <-time.After(statusPollInterval):
		case <-ctx.Done():
			for _, replica := range slices.Sorted(maps.Keys(problems)) {
				err = fmt.Errorf("%w; replica %d %w", err, replica, problems[replica])
			}
			return err
		}
	}
}

// pollShardVerification sends the answers of replica to reports, until it is a verified holder without the voters of removed.
func (s *Session) pollShardVerification(ctx context.Context, status record.Status, replica int, removed replicaset.Set, reports chan<- shardReport) {
	for {
		report := shardReport{replica: replica}
		report.ShardVerification, report.err = s.client.VerifyShards(ctx, status.Committee, replica, status.LogSize)
		if holders := replicaset.New(report.UnreplicatedHolders...) & removed; holders != 0 {
			report.err = fmt.Errorf("lacks rationales that only replicas %v may have, because an erasure is incomplete", holders.ListReplicas())
		}
		if ctx.Err() != nil {
			return
		}
		select {
		case reports <- report:
		case <-ctx.Done():
		}
		if report.err == nil || !delay.Sleep(ctx, statusPollInterval) {
			return
		}
	}
}

func (s *Session) checkLayouts(status record.Status, change shardlayout.Change) error {
	for _, layout := range shardlayout.ListLayouts(change.Next.Previous) {
		if !s.isLayoutDropped(status, layout.EndEpoch) {
			if err := change.CheckLayout(layout); err != nil {
				return err
			}
		}
	}
	return nil
}

// isLayoutDropped reports whether no stored rationale needs a segment from before endEpoch, even as its dictionary.
func (s *Session) isLayoutDropped(status record.Status, endEpoch uint32) bool {
	endTime, isCertified := s.client.GetEpochTime(status.Committee, endEpoch)
	endTime = endTime.Add(dispersal.DictionaryLifetime)
	evictionCount := 0
	for _, node := range s.client.ListNodeHealth()[status.Committee] {
		if node.EvictedTimeMs > endTime.UnixMilli() {
			evictionCount++
		}
	}
	return isCertified && (status.RetentionHorizon.After(endTime) || evictionCount > cluster.ComputeFaultLimit(len(status.ListVoters())))
}
