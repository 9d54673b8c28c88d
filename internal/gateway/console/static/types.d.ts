// The gateway's JSON, as far as the console reads it. Editors and tsc use this file; browsers do not.

type Standing = "active" | "abstaining" | "excluded";
type Outcome = "semantic_commit" | "verdict_commit" | "abort";

interface Decision {
  claim_id: string; attempt: number; sequence: number; outcome: Outcome;
  verdict?: string; payout_cents?: number; reason_codes?: string[]; abort_reason?: string; supporters?: number[];
  claim_digest: string; votes_digest: string; policy_digest: string; simulated?: boolean;
}
interface Certificate { index: number; checkpoint: string }
interface Result { decision: Decision; certificate: Certificate; superseded_by?: string }
interface ExclusionEvent { record: { replica: number; evidence: { kind: string } }; certificate: Certificate }

interface ReplicaStatus {
  index: number; family: string; temperature: number; standing: Standing; reason?: string; responsive: boolean; divergence: number;
}
interface FamilyStatus { name: string; baseline: number; prompt_versions: string[] }
interface CommitteeStatus {
  committee: number; epoch: number; simulated: boolean; cautious: boolean; log_size: number; undecided_count: number;
  replicas: ReplicaStatus[]; families: FamilyStatus[];
  fault_budget: { limit: number; excluded: number; unresponsive: number; abstaining: number; remaining: number };
}

interface Latency { p50_ms: number; p99_ms: number }
interface Sample {
  time_ms: number; duration_ms: number; counts: Partial<Record<Outcome, number>>; latency?: Latency;
  committees: { baselines: number[]; divergences: number[] }[];
}
interface ObservedDecision { time_ms?: number; decision: Decision }
interface ObservedEvent { time_ms?: number; committee: number; kind: string; summary: string }
interface Activity {
  samples: Sample[]; latency?: Latency; committees: CommitteeStatus[]; error?: string;
  decisions: ObservedDecision[]; queue: ObservedDecision[]; queue_length: number; events: ObservedEvent[];
}

interface AuditVote {
  replica: number; late: boolean; rationale?: string; rationale_base64?: string;
  answer: {
    verdict: string; payout_cents: number; reason_codes: string[];
    abstention_reason?: string; prompt_version: string; rationale_digest?: string;
  };
}
interface AuditBundle {
  claim: {
    loss_date: string; claimed_cents: number; narrative: string;
    coverage: { type: string; limit_cents: number; deductible_cents: number; effective_from: string; effective_to: string };
  };
  votes: AuditVote[]; inputs: { standings: Standing[] }; result: Result;
}

/** One replica's part in one decision. */
interface Participant {
  replica: ReplicaStatus; vote?: AuditVote;
  role: "supporter" | "dissenter" | "voter" | "late" | "abstained" | "silent" | "excluded";
}

type Child = Node | string | number | false | null | undefined | Child[];
