#!/usr/bin/env bash
# Creates a cluster with an earlier release, upgrades it as the changelog says, adds an archive, and checks that every
# earlier certificate, audit bundle and payment is intact. A rolling upgrade runs under load.
# Usage: scripts/check-release-upgrade.sh BASE_PORT FIRST_BINARY {rolling|stopped}:BINARY:RULES_VERSION...
# MODELS names a file for `quorate init --models`. Without it, the cluster has 4 simulated replicas and no payments.
set -euo pipefail

declare -ri base_port=$1
quorate=$2
cluster=$(mktemp -d)/cluster
declare -A process_ids=()

stop_processes() {
  for name in "$@"; do
    kill "${process_ids[$name]}" 2>/dev/null || true
    wait "${process_ids[$name]}" || true
    unset "process_ids[$name]"
  done
}
trap '(($? == 0)) || tail -n 5 "$cluster"/*.log >&2; stop_processes "${!process_ids[@]}"; rm -rf "${cluster%/*}"' EXIT

start_process() {
  "$quorate" "${@:2}" 2>>"$cluster/$1.log" &
  process_ids[$1]=$!
}

wait_until() {
  local -ri deadline=$((SECONDS + 120))
  until "$@" >"$cluster/last-command.log" 2>&1; do
    ((SECONDS < deadline)) || { echo "timed out: $*" >&2; exit 1; }
    sleep 0.3
  done
}

start_node() { start_process "node-$1" node "$cluster/node-$1"; }

wait_for_node() { wait_until curl --fail "http://127.0.0.1:$((base_port + node_count + $1))/readyz"; }

start_gateway() {
  start_process gateway gateway "$cluster/gateway" --listen "${QUORATE_GATEWAY#http://}"
  wait_until curl --fail "$QUORATE_GATEWAY/readyz"
}

start_cluster() {
  for index in "${node_indexes[@]}"; do start_node "$index"; done
  start_gateway
  for index in "${node_indexes[@]}"; do wait_for_node "$index"; done
}

submit_batch() { "$quorate" submit "$cluster/batch.jsonl" >"$cluster/batch-results.jsonl"; }

# submit_claims COUNT SEED repeats the command, which stops if it starts while the gateway restarts.
submit_claims() {
  "$quorate" sim claims --count "$1" --seed "$2" | tee "$cluster/batch.jsonl" >>"$cluster/claims.jsonl"
  wait_until submit_batch
  cat "$cluster/batch-results.jsonl" >>"$cluster/results.jsonl"
}

submit_load() {
  for ((load_seed = 1000 * seed; ; load_seed++)); do
    submit_claims 10 "$load_seed"
    [[ ! -e $cluster/stop ]] || { rm "$cluster/stop"; return; }
  done
}

# list_audits prints the bundles of the first claims, and fails if one lacks a rationale.
list_audits() {
  head -n 20 "$cluster/claims.jsonl" | jq -r .claim_id | xargs -n 1 "$quorate" audit |
    jq -cs 'if length == 20 and all(.[].votes[]; .rationale) then .[] else error("a bundle or a rationale is missing") end'
}

# Members that a later release adds to its output do not count.
list_records() { jq -cS '.certificate.record' "$1" | sort; }
list_rationales() { jq -c '[.claim.narrative, (.votes | sort_by(.replica)[].rationale)]' "$1"; }

if [[ -n ${MODELS:-} ]]; then source_flags=(--models "$MODELS"); else source_flags=(--scenario "$(dirname "$0")/../scenarios/scale/replicas-4.yaml"); fi
"$quorate" init "$cluster" "${source_flags[@]}" --base-port "$base_port" >/dev/null 2>&1
node_count=$(find "$cluster" -maxdepth 1 -name 'node-*' | wc -l)
mapfile -t node_indexes < <(seq 0 $((node_count - 1)))
QUORATE_TOKEN=$(<"$cluster/gateway/token")
export QUORATE_TOKEN QUORATE_GATEWAY=http://127.0.0.1:$((base_port + 2 * node_count))
start_cluster
declare -i seed=1
submit_claims 300 "$seed"
sleep 25 # The last tallies close.
list_audits >"$cluster/first-audits.jsonl"

for step in "${@:3}"; do
  IFS=: read -r mode next_binary rules_version <<<"$step"
  seed+=1
  if [[ $mode == rolling ]]; then
    submit_load &
    process_ids[load]=$!
    quorate=$next_binary
    for index in "${node_indexes[@]}"; do
      stop_processes "node-$index"
      start_node "$index"
      wait_for_node "$index"
    done
    stop_processes gateway
    start_gateway
    touch "$cluster/stop"
    wait "${process_ids[load]}"
  else
    stop_processes gateway
    sleep 30
    stop_processes "${!process_ids[@]}"
    quorate=$next_binary
    start_cluster
  fi
  seed+=1
  submit_load &
  process_ids[load]=$!
  wait_until "$quorate" admin activate-rules "$cluster/admin" "$rules_version"
  wait_until grep -q "\"rules_version\":$rules_version" "$cluster/results.jsonl"
  touch "$cluster/stop"
  wait "${process_ids[load]}"
  unset "process_ids[load]"
done

mkdir "$cluster/archive"
start_process archiver archiver "$cluster/gateway"
"$quorate" admin set-archive "$cluster/admin" "file://$cluster/archive" >/dev/null
submit_claims 50 999
tail -n 1 "$cluster/results.jsonl" >"$cluster/last-result.json"
wait_until "$quorate" archive verify --archive "file://$cluster/archive" --cluster "$cluster/cluster.json" --extends "$cluster/last-result.json"

"$quorate" submit "$cluster/claims.jsonl" >"$cluster/repeated.jsonl" 2>>"$cluster/submit.log"
cmp <(list_records "$cluster/results.jsonl") <(list_records "$cluster/repeated.jsonl")
list_audits >"$cluster/last-audits.jsonl"
cmp <(list_rationales "$cluster/first-audits.jsonl") <(list_rationales "$cluster/last-audits.jsonl")
for name in results repeated first-audits last-audits; do "$quorate" verify "$cluster/$name.jsonl" --cluster "$cluster/cluster.json" >/dev/null; done
head -n 1 "$cluster/results.jsonl" >"$cluster/first-result.json"
"$quorate" export --claims --extends "$cluster/first-result.json" >"$cluster/export.jsonl"
"$quorate" verify "$cluster/export.jsonl" --cluster "$cluster/cluster.json" --complete --extends "$cluster/first-result.json" >/dev/null
if [[ -n ${MODELS:-} ]]; then
  list_owed() { jq -r '.decision | select(.outcome == "semantic_commit" and .payout_cents > 0 and (.hold | not)) | "\(.claim_id) \(.payout_cents)"' "$cluster/results.jsonl" | sort; }
  has_all_payments() { [[ -n $(list_owed) && -z $(comm -23 <(list_owed) <("$quorate" payments --json | jq -r '"\(.claim_id) \(.owed_cents)"' | sort)) ]]; }
  wait_until has_all_payments
fi
echo "claims by rules version and outcome:"
jq -r '.decision | "\(.rules_version // 1) \(.outcome)"' "$cluster/results.jsonl" | sort | uniq -c
