rule_files: [../alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'quorate_replica_awaited_claims{instance="a",committee="1",replica="5"}', values: 1200x9}
      - {series: 'quorate_replica_awaited_claims{instance="b",committee="1",replica="5"}', values: 1199x9}
      - {series: 'quorate_replica_awaited_claims{instance="a",committee="1",replica="6"}', values: 3x9}
      - {series: 'quorate_replica_voting{instance="a",committee="1",replica="5"}', values: 0x9}
      - {series: 'quorate_replica_voting{instance="b",committee="1",replica="5"}', values: 0x9}
      - {series: 'quorate_replica_voting{instance="a",committee="1",replica="6"}', values: 1x9}
    alert_rule_test:
      - eval_time: 5m
        alertname: QuoratePaymentsAwaitReplica
        exp_alerts:
          - exp_labels: {severity: page, committee: "1", replica: "5"}
            exp_annotations:
              summary: "1200 payments wait for replica 5, which does not vote."
              action: "Repair it, or run: quorate admin add-waiver DIR/admin --committee 1 --replica 5"
              runbook: "docs/guides/runbooks.md#payments-are-waiting"
