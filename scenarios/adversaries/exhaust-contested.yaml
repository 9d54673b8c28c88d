# On one claim in six, five honest replicas and the four adversaries agree on a wrong answer. Two honest replicas
# of different families give the right one, mostly after the full 8 s, so delaying either of them would commit it.
# The pair varies, so that none becomes correlated. The report must show no contested commit.
name: exhaust-contested
seed: 117
duration: 60s
models:
  trace: exhaust-contested.jsonl
  defaults: {amount_jitter: 0}
adversaries:
  - {replicas: [3, 6, 9, 12], behavior: exhaust}
