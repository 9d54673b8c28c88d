package clustersim

// Check names a property that every run must have.
type Check string

// The checks.
const (
	// CheckAgreement: all replicas have the same log, state and snapshot after the same commit.
	CheckAgreement Check = "agreement"
	// CheckCertificate: every certified checkpoint verifies and covers a prefix of that log.
	CheckCertificate Check = "certificate"
	// CheckDurability: a replica's signature is on its disk before it is first sent.
	CheckDurability Check = "durability"
	// CheckBlockConflict: an honest key signs two blocks of one round only after a disk loss that
	// recovery could not detect.
	CheckBlockConflict Check = "block-conflict"
	// CheckVote: an honest key signs only abstentions and its own model's answers, and one
	// incarnation signs one vote on an attempt.
	CheckVote Check = "vote"
	// CheckExclusion: only Byzantine replicas are excluded, and with valid evidence.
	CheckExclusion Check = "exclusion"
	// CheckDecision: an attempt was submitted and is decided once, and a claim commits once.
	CheckDecision Check = "decision"
	// CheckValidity: a commit passes the checker and agrees with most honest replicas.
	CheckValidity Check = "validity"
	// CheckOrder: the decisions of a history are in the order in which the client signed them.
	CheckOrder Check = "order"
	// CheckRead: a quorum read misses no decision that was certified before it began.
	CheckRead Check = "read"
	// CheckAudit: every honest replica can build audit bundles that verify.
	CheckAudit Check = "audit"
	// CheckLiveness: after the heal, everything is decided and all honest replicas converge.
	CheckLiveness Check = "liveness"
	// CheckNoPanic: no replica panics, or fails without an injected storage failure.
	CheckNoPanic Check = "no-panic"
)

// Situation names something that a run may reach.
type Situation string

// The situations.
const (
	SituationCommit              Situation = "commit"
	SituationAbort               Situation = "abort"
	SituationExpiry              Situation = "expiry"
	SituationAmendment           Situation = "amendment"
	SituationRetriedAttempt      Situation = "retried-attempt"
	SituationPredecessorMismatch Situation = "predecessor-mismatch"
	SituationReplayedSubmission  Situation = "replayed-submission"
	SituationQuorumRead          Situation = "quorum-read"
	SituationAudit               Situation = "audit"
	SituationSharedBlock         Situation = "shared-block"
	SituationExclusion           Situation = "exclusion"
	SituationReinstatement       Situation = "reinstatement"
	SituationEpoch               Situation = "epoch"
	SituationPolicyChange        Situation = "policy-change"
	SituationLostWrites          Situation = "crash-with-lost-writes"
	SituationStorageFailure      Situation = "storage-failure"
	SituationCrashInTransfer     Situation = "crash-in-state-transfer"
	SituationFullRestart         Situation = "full-restart"
	SituationWipe                Situation = "wipe"
	SituationRollback            Situation = "rollback"
	SituationDetectedLoss        Situation = "detected-loss"
	SituationHonestConflict      Situation = "conflict-after-undetected-loss"
	SituationIncarnationConflict Situation = "incarnation-conflict"
	SituationStateTransfer       Situation = "state-transfer"
	SituationRejectedResponse    Situation = "rejected-response"
	SituationFalseAccusation     Situation = "false-accusation"
	SituationLeaderTimeout       Situation = "leader-timeout"
)
