# capacity.yaml with 200-byte rationales: the limit of consensus and the ledger.
name: capacity-short
seed: 23
duration: 40s
load: {rate: 5000, max_in_flight: 150000}
models: {rationale_bytes: 200}
