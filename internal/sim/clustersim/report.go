package clustersim

import "github.com/lorvane/quorate/claim"

// Check names a property that every run must have.
type Check string

// The checks.
const (
	// CheckAgreement: all replicas have the same log, totals, state and snapshot after the same commit.
	CheckAgreement Check = "agreement"
	// CheckCertificate: every certified checkpoint verifies and covers a prefix of that log.
	CheckCertificate Check = "certificate"
	// CheckDurability: a replica's signature is on its disk before it is first sent.
	CheckDurability Check = "durability"
	// CheckBlockConflict: an honest key signs two blocks of one round only after a disk loss that
	// recovery could not detect.
	CheckBlockConflict Check = "block-conflict"
	// CheckAcknowledgement: an honest key acknowledges two uncertified blocks of one slot only after
	// a disk loss, and at most one block of a slot can get a certificate.
	CheckAcknowledgement Check = "acknowledgement"
	// CheckVote: an honest key signs only abstentions and its own model's answers, and one
	// incarnation signs one vote of each ordinal on an attempt.
	CheckVote Check = "vote"
	// CheckExclusion: only Byzantine replicas are excluded, and with valid evidence.
	CheckExclusion Check = "exclusion"
	// CheckDecision: an attempt was submitted and is decided once, a claim commits once, and a rejected batch is never admitted.
	CheckDecision Check = "decision"
	// CheckValidity: a commit passes the checker and agrees with most honest replicas.
	CheckValidity Check = "validity"
	// CheckHold: a commit is held exactly if it follows open dissent or would lower the total.
	CheckHold Check = "hold"
	// CheckPayment: a commit is released exactly if the signed votes of all its attempts, with any answers in place of
	// their unwaived abstentions and missing ballots, do not contest it, and only after the earlier commits of its history.
	CheckPayment Check = "payment"
	// CheckOrder: the decisions of a history are in the order in which the client signed them.
	CheckOrder Check = "order"
	// CheckRead: a quorum read misses no decision that was certified before it began.
	CheckRead Check = "read"
	// CheckAudit: every honest replica can build audit bundles that verify.
	CheckAudit Check = "audit"
	// CheckLiveness: after the heal, everything is decided, no commit lacks an honest ballot, and all honest replicas converge.
	CheckLiveness Check = "liveness"
	// CheckNoPanic: no replica panics, or fails without an injected storage failure.
	CheckNoPanic Check = "no-panic"
)

// CoveragePoint names a state or event that a run may reach.
type CoveragePoint string

// The coverage points.
const (
	CoverageCommit                     CoveragePoint = "commit"
	CoverageAbort                      CoveragePoint = "abort"
	CoverageExpiry                     CoveragePoint = "expiry"
	CoverageSecondBallot               CoveragePoint = "second-ballot"
	CoverageHold                       CoveragePoint = "hold"
	CoverageLateDissent                CoveragePoint = "late-dissent"
	CoverageAmendment                  CoveragePoint = "amendment"
	CoverageRetriedAttempt             CoveragePoint = "retried-attempt"
	CoveragePredecessorMismatch        CoveragePoint = "predecessor-mismatch"
	CoverageReplayedSubmission         CoveragePoint = "replayed-submission"
	CoverageRejectedClaim              CoveragePoint = "rejected-claim"
	CoverageQuorumRead                 CoveragePoint = "quorum-read"
	CoverageAudit                      CoveragePoint = "audit"
	CoverageExclusion                  CoveragePoint = "exclusion"
	CoverageAbstainingHonest           CoveragePoint = "abstaining-honest-replica"
	CoverageAbstainingByzantine        CoveragePoint = "abstaining-byzantine-replica"
	CoverageReinstatement              CoveragePoint = "reinstatement"
	CoverageEpoch                      CoveragePoint = "epoch"
	CoveragePolicyChange               CoveragePoint = "policy-change"
	CoverageLostWrites                 CoveragePoint = "crash-with-lost-writes"
	CoverageStorageFailure             CoveragePoint = "storage-failure"
	CoverageCrashInTransfer            CoveragePoint = "crash-in-state-transfer"
	CoverageFullRestart                CoveragePoint = "full-restart"
	CoverageWipe                       CoveragePoint = "wipe"
	CoverageRollback                   CoveragePoint = "rollback"
	CoverageDetectedLoss               CoveragePoint = "detected-loss"
	CoverageHonestConflict             CoveragePoint = "conflict-after-undetected-loss"
	CoverageIncarnationConflict        CoveragePoint = "incarnation-conflict"
	CoverageSplitSlot                  CoveragePoint = "slot-with-two-acknowledged-blocks"
	CoverageRelayedByzantineBlock      CoveragePoint = "relayed-byzantine-block"
	CoverageStateTransfer              CoveragePoint = "state-transfer"
	CoverageRejectedResponse           CoveragePoint = "rejected-response"
	CoverageFalseAccusation            CoveragePoint = "false-accusation"
	CoverageLeaderTimeout              CoveragePoint = "leader-timeout"
	CoverageLateVote                   CoveragePoint = "late-vote"
	CoverageLateBallot                 CoveragePoint = "late-ballot"
	CoverageByzantineLateBallot        CoveragePoint = "byzantine-late-ballot"
	CoverageForgedLateVote             CoveragePoint = "forged-late-vote"
	CoverageLateVoteAccusation         CoveragePoint = "accusation-of-late-vote"
	CoverageFinalization               CoveragePoint = "finalization"
	CoverageQueuedFinalization         CoveragePoint = "finalization-of-queued-commit"
	CoverageWaiverRemoval              CoveragePoint = "waiver-removal"
	CoverageTrial                      CoveragePoint = "trial-of-a-learner"
	CoverageByzantineLearner           CoveragePoint = "byzantine-learner"
	CoveragePromotion                  CoveragePoint = "promotion"
	CoverageRemoval                    CoveragePoint = "removal"
	CoverageSwap                       CoveragePoint = "promotion-with-removal"
	CoverageHigherFaultLimit           CoveragePoint = "higher-fault-limit"
	CoverageLowerFaultLimit            CoveragePoint = "lower-fault-limit"
	CoverageChangeWithOpenCommit       CoveragePoint = "membership-change-with-open-commit"
	CoverageLoneAnswer                 CoveragePoint = "abort-with-one-answer"
	CoverageAnswerAfterAbort           CoveragePoint = "answer-after-abort"
	CoverageAnswerAfterExpiry          CoveragePoint = "answer-after-expiry"
	CoverageReleasedRetry              CoveragePoint = "released-retry"
	CoverageDisputedRetry              CoveragePoint = "disputed-retry"
	CoverageRetryOfSeveralAborts       CoveragePoint = "disputed-retry-of-several-aborts"
	CoverageRemovedDissenter           CoveragePoint = "retry-after-removal-of-a-dissenter"
	CoverageRetryAcrossVersions        CoveragePoint = "retry-across-rules-versions"
	CoverageFinalizationAcrossVersions CoveragePoint = "finalization-across-rules-versions"
	CoverageAbstentions                              = CoveragePoint(claim.Abstentions)
	CoverageReleaseByRemoval                         = releasePrefix + CoveragePoint(claim.WaivedByRemoval)
	CoverageAwaitingBallots                          = CoveragePoint(claim.AwaitingBallots)
	CoverageMissingBallots                           = CoveragePoint(claim.MissingBallots)
	CoverageLateContest                              = CoveragePoint(claim.LateDissent)
	CoverageReleaseByWaiver                          = releasePrefix + CoveragePoint(claim.WaivedByAdmin)
	CoverageReleaseByDissentWaiver                   = releasePrefix + CoveragePoint(claim.WaivedWithDissent)
	CoverageReleaseByExclusion                       = releasePrefix + CoveragePoint(claim.WaivedByExclusion)
	CoverageReleaseByTimeout                         = releasePrefix + CoveragePoint(claim.WaivedByTimeout)

	releasePrefix CoveragePoint = "release-by-"
)
