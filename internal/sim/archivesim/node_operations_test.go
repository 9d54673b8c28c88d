package archivesim

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

const commandTimeout = 20 * time.Second

// decideClaims submits claimCount claims, of which some are amendments. The model learns the outcomes from the log.
func (s *simulation) decideClaims(claimCount int) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 3*claimExpiry)
	defer cancel()
	var submissions sync.WaitGroup
	for range claimCount {
		number := len(s.submissionTimes)
		subject := testcluster.NewClaim(number)
		if s.random.IntN(5) == 0 && number > 0 {
			subject = testcluster.NewClaim(s.random.IntN(number))
			subject.ID += fmt.Sprint("~", number)
		}
		s.submissionTimes[subject.ID] = time.Now()
		submissions.Go(func() { _, _ = s.client.Decide(ctx, subject) })
	}
	submissions.Wait()
	s.observeCluster()
}

// runLoad gives the nodes time to evict during the current faults.
func (s *simulation) runLoad() {
	for range 4 {
		s.decideClaims(1)
		time.Sleep(evictionDelay)
	}
	if s.failsNoBucket() {
		s.checkReadable([]*decisionModel{drawElement(s, s.decisions)}, func(d *decisionModel) itemSet {
			return d.firstItems.selectKind(kindClaim)
		})
	}
}

func (s *simulation) failsNoBucket() bool {
	return !slices.ContainsFunc(s.listStores(), func(store *bucketModel) bool { return store.getRates() != failureRates{} && !store.isDeleted })
}

// waitUntilEvicted requires that the nodes evict every decision so far, once the cluster has two whole buckets.
func (s *simulation) waitUntilEvicted() {
	s.endBucketFaults()
	if len(s.listStores()) == 1 {
		s.requireArchives([]string{s.urls[0], s.addStore()}, false)
	}
	decisions := s.decisions
	s.waitUntil("eviction resumes", func() error {
		s.decideClaims(1)
		if position := slices.IndexFunc(decisions, func(d *decisionModel) bool { return !d.isEvicted && !d.mayBeDeleted }); position >= 0 {
			return fmt.Errorf("no node has evicted %v", decisions[position])
		}
		return nil
	})
}

// stallModels decides claims without the ballots of stalledCount honest replicas, which arrive when the faults end.
func (s *simulation) stallModels(stalledCount int) {
	honest := s.listHonestMembers()
	for _, position := range s.random.Perm(len(honest))[:min(stalledCount, len(honest))] {
		honest[position].setModelStalled(true)
	}
	s.decideClaims(2)
}

func (s *simulation) getFaultLimit() int { return cluster.ComputeFaultLimit(s.nodeCount) }

// abortClaims lets the missing ballots follow the archiving of the aborts, or their eviction.
func (s *simulation) abortClaims(waitsForEviction bool) {
	s.endFaults()
	s.stallModels(s.getFaultLimit() + 1 + s.random.IntN(s.nodeCount-s.getFaultLimit()))
	for _, m := range s.members {
		m.stallsNewCalls.Store(false)
	}
	if time.Sleep(3 * evidenceDelay); waitsForEviction {
		s.waitUntilEvicted()
	}
	s.endNodeFaults()
	time.Sleep(2 * time.Second)
	s.observeCluster()
	for _, d := range s.decisions {
		if len(d.lateVoters) > 0 && !d.mayBeDeleted {
			_, _ = s.readAudit(d) // checkFinalState repeats a read that fails.
		}
	}
}

// crashNodes kills any number of nodes. One of them stays down if the liars leave a quorum without it.
func (s *simulation) crashNodes() {
	s.startNodes()
	s.decideClaims(1)
	positions := s.random.Perm(len(s.members))[:1+s.random.IntN(len(s.members))]
	for _, position := range positions {
		s.killNode(s.members[position])
	}
	time.Sleep(time.Second)
	s.startNodes()
	s.waitUntilNodesReady()
	if len(s.liarReplicas) == 0 {
		s.killNode(s.members[positions[0]])
	}
}

// replaceDisk wipes a liar's disk if there are liars, because they use up the fault limit.
func (s *simulation) replaceDisk() {
	s.waitUntilRedundant()
	candidates := slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return !m.isLiar })
	if len(candidates) == 0 {
		candidates = s.members
	}
	s.wipeNode(drawElement(s, candidates))
	s.endNodeFaults()
}

func (s *simulation) crashArchivers() {
	s.remainingWriteCount.Store(s.random.Int64N(12))
	s.decideClaims(2)
	time.Sleep(3 * evidenceDelay)
	if s.stopArchivers(); s.random.IntN(2) == 0 {
		s.startArchivers(s.archiverCount)
	}
}

// replaceVoter promotes a new replica, and removes an honest one with its disk.
func (s *simulation) replaceVoter() {
	s.waitUntilRedundant()
	removed, index := drawElement(s, s.listHonestMembers()), s.members[len(s.members)-1].config.Replica+1
	directory := deployment.GetNodeDirectory(s.directory, index)
	s.requireCommand("add-replica", func(ctx context.Context, session *admin.Session) error {
		_, _, err := session.AddReplica(ctx, admin.Replacement{OutputDirectory: directory, Address: fmt.Sprint("127.0.0.1:", basePort+100+index)}, fmt.Sprint("family", index), 0.2)
		return err
	})
	config, err := deployment.LoadNode(directory)
	require.NoError(s.t, err)
	s.members = append(s.members, &member{config: config})
	s.startNodes()
	for _, change := range []cluster.Change{{Action: cluster.PromoteLearner, Replica: index}, {Action: cluster.RemoveReplica, Replica: removed.config.Replica}} {
		s.requireCommand("change-membership", func(ctx context.Context, session *admin.Session) error {
			_, err := session.ChangeMembership(ctx, 0, []cluster.Change{change})
			return err
		})
	}
	s.wipeNode(removed)
	s.members = slices.DeleteFunc(s.members, func(m *member) bool { return m == removed })
	s.needsArchiver = true
}

func (s *simulation) requireCommand(name string, command func(context.Context, *admin.Session) error) {
	s.waitUntil(name, func() error { return s.runCommand(commandTimeout, command) })
}

// eraseHistory may be refused, because the history may be in the review queue or take ballots.
func (s *simulation) eraseHistory() {
	s.observeCluster()
	originalID := claim.GetOriginalID(drawElement(s, s.decisions).decision.ClaimID)
	err := s.runCommand(commandTimeout, func(ctx context.Context, session *admin.Session) error {
		_, err := session.ChangeHistory(ctx, record.ActionEraseHistory, originalID)
		return err
	})
	s.t.Logf("erase-history %s: %v", originalID, err)
	time.Sleep(recordTimeLag)
}

func (s *simulation) setRetention() {
	first := s.log[0].Record.GetTime()
	horizon := first.Add(time.Duration(s.random.Float64() * float64(time.Since(first)) * 0.8))
	err := s.runCommand(commandTimeout, func(ctx context.Context, session *admin.Session) error {
		_, err := session.SetRetention(ctx, horizon, true)
		return err
	})
	s.t.Logf("set-retention %v: %v", horizon, err)
	time.Sleep(recordTimeLag)
}

func (s *simulation) endFaults() {
	s.endNodeFaults()
	s.endBucketFaults()
}

func (s *simulation) endNodeFaults() {
	for _, m := range s.members {
		m.setModelStalled(false)
	}
	s.startNodes()
	s.waitUntilNodesReady()
}

func (s *simulation) endRequestFailures() {
	for _, store := range s.stores {
		if !store.isDeleted {
			store.setRates(failureRates{})
		}
	}
}

func (s *simulation) endBucketFaults() {
	s.endRequestFailures()
	s.startArchivers(s.archiverCount)
	s.replaceDeletedBucket()
	if s.needsTakeover {
		s.waitUntil("take-over", s.takeOverBuckets)
	}
	s.needsTakeover = false
}

func (s *simulation) waitUntilNodesReady() {
	s.waitUntil("nodes ready", func() error {
		for _, report := range s.listHonestHealth() {
			if !report.Reachable {
				return fmt.Errorf("replica %d: %s", report.Index, report.Problem)
			}
		}
		return nil
	})
}

// waitUntilRedundant is the operator's wait before a disk is taken away.
func (s *simulation) waitUntilRedundant() {
	s.endNodeFaults()
	time.Sleep(time.Second)
	s.waitUntil("shards rebuilt", func() error {
		for _, report := range s.listHonestHealth() {
			if !report.Reachable || report.ShardRebuildProgress != nil {
				return fmt.Errorf("a replica is unreachable or rebuilds its shards: %+v", report)
			}
		}
		return nil
	})
}
