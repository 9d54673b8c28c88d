// The gateway's JSON, as far as the console reads it. Editors and tsc use this file; browsers do not.

type Standing = "active" | "abstaining" | "excluded" | "non_voting";
type Outcome = "semantic_commit" | "verdict_commit" | "abort";

interface Decision {
  kind: "decision"; claim_id: string; attempt: number; sequence: number; outcome: Outcome;
  verdict?: string; payout_cents?: number; reason_codes?: string[]; abort_reason?: string; supporters?: number[];
  claim_digest: string; votes_digest: string; policy_digest: string; simulated?: boolean;
  time?: string; explanation?: Explanation; terms?: Terms; submitter?: Submitter; hold?: string; suggested_cents?: number;
  ballots?: { missing?: number[]; missing_earlier?: number[]; dissenters?: number[]; abstainers?: number[] }; waived?: Waiver[];
}
interface Waiver { replica: number; cause: string }
interface Finalization {
  kind: "finalization"; claim_id: string; sequence: number; decision_sequence: number; verdict: string; payout_cents?: number; reason_codes?: string[];
  suggested_cents?: number; hold?: string; late_voters?: number[]; abstainers?: number[]; dissents?: { replica: number }[]; waived?: Waiver[]; terms: Terms; time: string;
}
interface CommitTotal { count: number; cents: number }
interface WaitingClaim { cents: number; missing_replicas: number[]; record: Decision; certificate: Certificate }
interface WaitingPage { claims: WaitingClaim[]; total: number; cursor: string; missing_committees?: number[] }
interface Explanation {
  obstacle: string; threshold: number; largest_agreement: number; approvals: number; denials: number; abstentions: number; missing: number;
  missed_tier?: { above_cents: number; supporters: number }; failed_rules?: { rule: string; error?: string; count: number }[];
  denial_codes?: { name: string; count: number }[]; abstention_reasons?: { name: string; count: number }[]; disagreement?: boolean;
}
interface Submitter { token_name?: string }
interface Resolution {
  kind: "resolution"; claim_id: string; sequence: number; verdict: string; payout_cents: number; reason_codes: string[]; note?: string;
  simulated?: boolean; submitter: Submitter; time?: string; action?: "accept" | "keep";
}
interface LateDissent {
  kind: "late_dissent"; claim_id: string; sequence: number; contested_claim_id: string; contested_sequence: number; late_voters: number[];
  explanation: Explanation; terms: Terms; time: string;
}
type HistoryRecord = Decision | Resolution | LateDissent | Finalization;
interface Certificate { index: number; checkpoint: string }
interface Result { decision: Decision; certificate: Certificate; finalization?: { record: Finalization }; resolution?: ResolutionEvent; superseded_by?: string }
interface ResolutionEvent { record: Resolution; certificate: Certificate; note?: { text: string }; note_absence?: "erased" | "dropped" | "lost" | "unavailable" }
interface ClaimHistory {
  results: Result[]; resolutions: ResolutionEvent[]; late_dissents?: { record: LateDissent }[]; finalizations?: { record: Finalization }[];
  owed_cents: number; sequence: number; queue_cause?: string; erasure?: { record: { time: string } }; legal_hold?: { record: { time: string } };
}
interface Progress { leased_by?: string; pending?: boolean }
interface QueueItem extends Progress {
  claim_id: string; sequence: number; cause: string; suggested_cents?: number; predates_migration?: boolean; record: Decision | LateDissent | Finalization;
}
interface Token { name: string; scopes: string[]; max_payout_cents?: number }
interface QueuePage { items: QueueItem[]; total: number; cursor: string; missing_committees?: number[] }
interface Policy {
  max_attempts: number; tolerance: { minimum_cents?: number; basis_points?: number }; facts?: object[];
  codes: { code: string; verdict?: string; informational?: boolean; description?: string }[];
}
interface ExclusionEvent { record: { replica: number; evidence: { kind: string } }; certificate: Certificate }

interface ReplicaStatus {
  index: number; family: string; temperature: number; standing: Standing; reason?: string; divergence: number;
  responsive: boolean; stalled: boolean; slow: boolean; correlated_with?: number[]; frequent_blocker?: boolean; model_available: boolean; version: string;
  waiver?: string; awaited?: CommitTotal; held?: CommitTotal; abstained?: CommitTotal; resolved_contest_count?: number; upheld_contest_count?: number;
  role?: "learner" | "removed"; learner?: LearnerStatus; scored_count: number;
}
interface LearnerStatus {
  caught_up: boolean; lag_records: number; answer_count: number; abstention_count: number; missed_count: number;
  median_latency_ms: number; p99_latency_ms: number; shared_error_counts: Record<string, number>;
}
interface FamilyStatus { name: string; baseline: number; prompt_versions: string[] }
interface CommitteeStatus {
  committee: number; epoch: number; simulated: boolean; waiting?: CommitTotal; log_size: number; undecided_count: number; rules_version: number;
  policy_digest: string; retention_horizon?: string; replicas: ReplicaStatus[]; families: FamilyStatus[];
  fault_budget: { limit: number; excluded: number; unresponsive: number; stalled: number; model_unavailable: number; slow: number; abstaining: number; remaining: number };
}

interface NodeHealth { problem?: string; shard_rebuild_progress?: number }
interface Latency { p50_ms: number; p99_ms: number }
interface Sample {
  time_ms: number; duration_ms: number; counts: Partial<Record<Outcome, number>>; held_counts?: Partial<Record<Outcome, number>>; latency?: Latency;
  committees: { baselines: number[]; divergences: number[] }[];
}
interface ObservedDecision { decision: Decision; finalization?: Finalization; resolution?: Pick<Resolution, "claim_id" | "action" | "verdict" | "payout_cents"> }
interface ObservedEvent { time_ms?: number; committee: number; kind: string; summary: string; claim_id?: string }
interface Activity {
  samples: Sample[]; latency?: Latency; committees: CommitteeStatus[]; nodes: NodeHealth[][]; not_ready_reason?: string; error?: string;
  decisions: ObservedDecision[]; queue_length: number; events: ObservedEvent[];
}

interface AuditVote {
  replica: number; late: boolean; rationale?: string; rationale_base64?: string;
  answer: {
    verdict: string; payout_cents: number; reason_codes: string[];
    abstention_reason?: string; prompt_version: string; rationale_digest?: string; model_name?: string; failed_rule?: string;
  };
}
interface Terms {
  loss_date: string; claimed_cents: number;
  coverage: { type: string; limit_cents: number; deductible_cents: number; effective_from: string; effective_to: string };
}
type Fact = string | number | boolean | Facts | Fact[];
interface Facts { [name: string]: Fact }
interface Claim extends Terms { facts?: Facts; narrative: string }
interface AuditBundle { claim: Claim; policy: Policy; votes: AuditVote[]; second_votes?: AuditVote[]; inputs: { standings: Standing[] }; result: Result }

/** One replica's part in one decision. Its vote is the one of its ballots that holds its last answer. */
interface Participant {
  replica: ReplicaStatus; ballots: AuditVote[]; vote?: AuditVote;
  role: "supporter" | "dissenter" | "minority" | "voter" | "late" | "abstained" | "silent" | "excluded";
}

/** The parameters after "?" in a location. */
type Query = Record<string, string | undefined>;
interface PageContext {
  query: Query; signal: AbortSignal; navigateTo: (target: string, confirmation?: string) => void;
  /** Calls refresh periodically until it returns true or the user leaves the page. */
  repeatRefresh: (refresh: () => Promise<boolean>, showFailure: (message: string) => void) => void;
  /** The signal of a request that changes a claim. It outlives the page, so that the outcome can be reported, until the user signs out. */
  sessionSignal: AbortSignal;
  /** Shows the outcome of an action whose page is closed, until the user dismisses it or signs out. */
  reportOutcome: (text: string) => void;
}
/** The newest decision of a history that needs a person. claim is absent without an audit bundle. */
interface ActionContext {
  decision: Decision; history: ClaimHistory; claim?: Claim; policy: Policy; maxAttempts: number; rulesVersion: number; token: Token; page: PageContext;
  /** If false, policy is the current one, and the decision pinned another that is unavailable. */
  isPolicyPinned: boolean;
  /** True if retention dropped the claim. */
  isDropped: boolean;
}
/** A page that is not final is loaded again. */
interface LoadedPage { content: HTMLElement; isFinal: boolean }

type Child = Node | string | number | false | null | undefined | Child[];

interface ListedClaim {
  time?: string; claim_id: string; attempt?: number; outcome: string; verdict?: string; hold?: string; payout_cents?: number; claimed_cents: number;
  action?: string; effect_time?: string; payment_cents?: number; followed_by?: string; missing_replicas?: number[];
  review?: string; review_answer?: { verdict: string; payout_cents: number };
}
interface ClaimPage { claims: ListedClaim[]; cursor: string; complete: boolean; simulated?: boolean }
interface PaymentSum { period: string; decisions: number; increases: number; increase_cents: number; decreases: number; decrease_cents: number; net_cents: number }
interface TokenSum { period: string; family: string; ballots: number; prompt_tokens: number; completion_tokens: number }
interface Interval { estimate?: number; low?: number; high?: number }
interface ErrorEstimate {
  period: string; family?: string; commits: number; reviewed: number; wrong: number; skipped: number; unused: number;
  rate: Interval; overpaid_cents: Interval; underpaid_cents: Interval;
}
interface SamplePage { claims: { claim_id: string; draw: number }[] }
interface BlindClaim { claim: Claim; history?: { previous?: Terms } }
interface Timeline {
  certified: {
    admission_time?: string; line_ms?: number; ballots: { replica: number; family: string; time: string }[];
    decision_time?: string; effect_time?: string; decision_wait: string; payment_wait: string;
  };
  reported?: {
    ballots: { replica: number; family: string; late: boolean; time?: string; prompt_tokens: number; completion_tokens: number }[];
    prompt_tokens: number; completion_tokens: number;
  };
}
