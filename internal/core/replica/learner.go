package replica

import "github.com/lorvane/quorate/record"

// A learner runs the same stages as a voter. It has no key of a voter, so it signs nothing and never becomes ready.
// The voters send it their broadcasts and answer its requests, and count nothing that it says.

// IsFollowing reports whether the replica is a learner that executes the commits of the voters without a lag.
func (e *executor) IsFollowing() bool {
	return e.voting.IsLearner() && e.getProgress().isCaughtUp && e.allowsSigning()
}

// describeLearner completes the status of a learner from its last message. Every member is present whatever that says,
// so that a faulty learner cannot keep the statuses of the voters from merging.
func (e *executor) describeLearner(learner *record.ReplicaStatus) {
	status := e.peers.GetMemberStatus(e.now, learner.Index)
	report, membership := status.GetLearnerReport(), e.ledger.GetMembership()
	learner.Responsive, learner.ModelAvailable, learner.MaxRulesVersion = status != nil, !report.GetModelUnavailable(), report.GetMaxRulesVersion()
	learner.ScoredCount, learner.DivergentCount = uint64(report.GetScoredCount()), uint64(min(report.GetDivergentCount(), report.GetScoredCount()))
	learner.Divergence = float64(learner.DivergentCount) / float64(max(1, learner.ScoredCount))
	learner.Learner = &record.LearnerStatus{
		CaughtUp:    report != nil && status.Epoch == membership.Epoch,
		LagRecords:  e.certifier.GetLatest().Size - min(e.certifier.GetLatest().Size, status.GetCertifiedLogSize()),
		AnswerCount: report.GetAnswerCount(), AbstentionCount: report.GetAbstentionCount(), MissedCount: report.GetMissedCount(),
		MedianLatencyMilliseconds: report.GetMedianLatencyMs(), P99LatencyMilliseconds: report.GetP99LatencyMs(),
		SharedErrorCounts: map[string]uint32{},
	}
	for index, family := range membership.GetFamilyNames() {
		if learner.Learner.SharedErrorCounts[family] = 0; index < len(report.GetSharedErrorCounts()) && learner.Learner.CaughtUp {
			learner.Learner.SharedErrorCounts[family] = report.SharedErrorCounts[index]
		}
	}
}
