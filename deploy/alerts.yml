# Example Prometheus alert rules. docs/guides/runbooks.md has the action for each alert.
# They expect the jobs quorate-node, quorate-gateway and quorate-archiver of docs/guides/deployment.md.
# A node's gauges start at 0, so a rule on them needs "for" and, unless it is about readiness, quorate_ready == 1.
groups:
  - name: quorate
    rules:
      - alert: QuorateNoQuorum
        expr: quorate_committee_up == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Committee {{ $labels.committee }} cannot decide or answer reads."}
      - alert: QuorateGatewayDown
        # A lost machine takes the series of its local agent with it. A target that is removed on purpose needs a silence of an hour.
        expr: >-
          up{job="quorate-gateway"} == 0 or (present_over_time(up{job="quorate-gateway"}[1h]) unless up{job="quorate-gateway"})
          or on (job) (absent(up{job="quorate-gateway"}) and on () up{job="quorate-node"})
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Gateway {{ $labels.instance }} is down, and with it the metrics of the cluster."}
      - alert: QuorateFaultBudgetSpent
        expr: quorate_fault_budget_remaining <= 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "One more faulty replica can stop committee {{ $labels.committee }}."}
      - alert: QuorateReplicaExcluded
        expr: quorate_replica_standing{standing="excluded"} == 1
        labels: {severity: page}
        annotations: {summary: "Replica {{ $labels.replica }} signed evidence of misbehavior."}
      - alert: QuorateReplicaAbstaining
        expr: quorate_replica_standing{standing="abstaining"} == 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Replica {{ $labels.replica }} diverges far more than its family."}
      - alert: QuoratePaymentsAwaitReplica
        expr: max by (committee, replica) (quorate_replica_awaited_claims > 0 unless quorate_replica_voting == 1)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} payments wait for replica {{ $labels.replica }}, which does not vote."
          action: "Repair it, or run: quorate admin add-waiver DIR/admin --committee {{ $labels.committee }} --replica {{ $labels.replica }}"
          runbook: "docs/guides/runbooks.md#payments-are-waiting"
      - alert: QuoratePaymentOverdue
        expr: max(quorate_waiting_oldest_age_seconds) > 3600
        labels: {severity: page}
        annotations: {summary: "A payment has awaited ballots for an hour. quorate waiting names the replicas."}
      - alert: QuorateMarkedReplicaHoldsClaims
        expr: >-
          max by (committee, replica) (quorate_replica_held_claims > 0 and quorate_replica_marked == 1
          unless ignoring (kind) quorate_replica_waiver{kind="dissent_waiver"} == 1)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Marked replica {{ $labels.replica }} holds {{ $value }} claims in the queue."
          action: "Review a sample. If the replica is wrong, run: quorate admin add-waiver DIR/admin --committee {{ $labels.committee }} --replica {{ $labels.replica }} --dissent"
          runbook: "docs/guides/runbooks.md#payments-are-waiting"
      - alert: QuorateWaivedReplicaVotes
        expr: max by (committee, replica) (quorate_replica_waiver{kind="waiver"} == 1 and ignoring (kind) quorate_replica_voting == 1)
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Replica {{ $labels.replica }} votes, but payments do not wait for its ballots."
          action: "Run: quorate admin remove-waiver DIR/admin --committee {{ $labels.committee }} --replica {{ $labels.replica }}"
          runbook: "docs/guides/runbooks.md#payments-are-waiting"
      - alert: QuorateDissentStillWaived
        expr: max by (committee, replica) (quorate_replica_waiver{kind="dissent_waiver"} == 1)
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: "The contests of replica {{ $labels.replica }} have been ignored for a day."
          action: "Repair or replace it, and run: quorate admin remove-waiver DIR/admin --committee {{ $labels.committee }} --replica {{ $labels.replica }}"
          runbook: "docs/guides/runbooks.md#payments-are-waiting"
      - alert: QuorateFamilyDrifted
        expr: quorate_family_baseline > 0.15
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Family {{ $labels.family }} diverges on more than 15% of claims."}
      - alert: QuoratePayableShareLow
        expr: >-
          sum(rate(quorate_gateway_decisions_total{outcome=~"semantic_commit|awaiting_ballots"}[15m]))
          / sum(rate(quorate_gateway_decisions_total[15m])) < 0.9
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "More than 10% of claims need an adjuster."}
      - alert: QuorateModelFailing
        expr: >-
          sum by (instance) (rate(quorate_votes_total{result!="answer"}[5m]))
          / sum by (instance) (rate(quorate_votes_total[5m])) > 0.2
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} abstains on more than 20% of claims."}
      - alert: QuorateModelUnavailable
        expr: quorate_model_available == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The model endpoint of {{ $labels.instance }} fails its health checks."}
      - alert: QuorateModelBacklog
        expr: quorate_model_late_ballots > 100 unless quorate_model_available == 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} lacks the quota or the slots for the ballots that it owes."}
      - alert: QuorateNodeHalted
        expr: quorate_halted == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The log of {{ $labels.instance }} lacks or contradicts a certified checkpoint."}
      - alert: QuorateNodeNotReady
        expr: quorate_ready == 0 or up{job="quorate-node"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is down or has not finished recovering."}
      - alert: QuorateReplicaUnreachable
        expr: max by (committee, replica) (quorate_replica_reachable) == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Replica {{ $labels.replica }} of committee {{ $labels.committee }} serves no gateway."}
      - alert: QuorateRationalesLost
        expr: delta(quorate_lost_segments[1h]) > 0 or (quorate_lost_segments > 0 unless quorate_lost_segments offset 1h)
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has found rationales that cannot be rebuilt."}
      - alert: QuorateRationalesAtRisk
        expr: quorate_at_risk_segments > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has found rationales that one more lost disk may destroy."}
      - alert: QuorateDiskFilling
        expr: quorate_disk_available_ratio < 0.15
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The data volume of {{ $labels.instance }} is nearly full. All nodes fill at the same rate."}
      - alert: QuorateEvictionBlocked
        expr: quorate_eviction_blocked == 1
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} keeps all claims from one record on, so its disk grows. Its log names the record and the cause."}
      - alert: QuorateErasurePending
        expr: quorate_pending_erasures > 0
        for: 3h
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} may still hold the text of an erased history. Its log names the cause."}
      - alert: QuorateLegalHoldStopsRetention
        expr: quorate_retention_headroom_seconds < 31 * 86400
        labels: {severity: ticket}
        annotations: {summary: "A legal hold lets the retention horizon advance by less than a month, for all histories. quorate admin set-retention names it."}
      - alert: QuoratePaymentsAwaitArchive
        # The maximum ignores the zeros of restarting nodes.
        expr: >-
          quorate_committee_archived_size and max_over_time(quorate_committee_archived_size[1m]) < quorate_committee_log_size offset 1m
          unless min_over_time(quorate_committee_up[1m]) == 0
        labels: {severity: page}
        annotations: {summary: "No quorum of committee {{ $labels.committee }} finds the records of a minute ago in a bucket, so their payments wait."}
      - alert: QuorateBucketBehind
        expr: >-
          quorate_archived_log_size < ignoring (archive) group_left quorate_certified_log_size offset 9m
          unless quorate_bucket_readable == 0 unless ignoring (archive) quorate_ready == 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.archive }} lacks records of ten minutes ago."}
      - alert: QuorateBucketUnreadable
        expr: quorate_bucket_readable == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot read {{ $labels.archive }}."}
      - alert: QuorateArchivedClaimsBehind
        expr: >-
          quorate_archiver_records{state="recent"} < ignoring (state) quorate_archiver_records{state="checkpoint"} offset 2m
          unless on (committee) max by (committee) (quorate_committee_up) == 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.archive }} lacks the claims and rationales of records that are three minutes old."}
      - alert: QuorateArchiverDown
        expr: up{job="quorate-archiver"} == 0 or (present_over_time(up{job="quorate-archiver"}[1h]) unless up{job="quorate-archiver"})
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Archiver {{ $labels.instance }} is down. Payments wait unless another one runs."}
      - alert: QuorateArchiverFailing
        expr: increase(quorate_archiver_errors_total[5m]) > 0 unless on (committee) max by (committee) (quorate_committee_up) == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The task {{ $labels.task }} keeps failing on {{ $labels.archive }}."}
      - alert: QuorateArchivedClaimsLost
        expr: increase(quorate_archiver_errors_total{task="lost_evidence"}[1h]) > 0
        labels: {severity: page}
        annotations: {summary: "Neither {{ $labels.archive }} nor any node has some claims. An earlier version of their index may."}
      - alert: QuorateClockOffset
        expr: abs(quorate_clock_offset_seconds) > 30
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The clock of {{ $labels.instance }} differs from the time of the records."}
      - alert: QuorateIncarnationConflict
        expr: increase(quorate_incarnation_conflicts_total[10m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "Two processes signed conflicting messages with one replica key."}
      - alert: QuorateOverloaded
        expr: >-
          (avg_over_time(quorate_vote_delay_seconds[2m]) > 1 or min_over_time(quorate_headroom[1m]) == 0)
          unless min_over_time(quorate_ready[2m]) == 0 unless min_over_time(quorate_model_available[2m]) == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} asks gateways to refuse new claims."}
      - alert: QuorateRequestsFailing
        expr: >-
          sum by (instance) (rate(quorate_gateway_requests_total{route=~"/v1/.*", code=~"5.."}[5m]))
          / sum by (instance) (rate(quorate_gateway_requests_total{route=~"/v1/.*"}[5m])) > 0.05
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Gateway {{ $labels.instance }} answers more than 5% of requests with 503 or 500."}
      - alert: QuorateIdentityProviderDown
        expr: quorate_gateway_identity_provider_up == 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Gateway {{ $labels.instance }} cannot read its identity provider's keys, so nobody can sign in. Its log has the cause."}
      - alert: QuorateCertificateExpiring
        expr: quorate_gateway_tls_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The TLS certificate of gateway {{ $labels.instance }} expires within a week."}
      - alert: QuorateQueueItemOverdue
        expr: max by (cause) (quorate_queue_oldest_age_seconds) > 3 * 86400
        labels: {severity: ticket}
        annotations: {summary: "A claim with the cause {{ $labels.cause }} has waited three days for an adjuster."}
      - alert: QuorateQueueGrowing
        expr: >-
          max by (cause) (min_over_time(quorate_queue_depth[1d]))
          > max by (cause) (min_over_time(quorate_queue_depth[1d] offset 1d)) + 100
        labels: {severity: ticket}
        annotations: {summary: "Claims with the cause {{ $labels.cause }} arrive faster than adjusters resolve them."}
