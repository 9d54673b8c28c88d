#!/usr/bin/env bash
# Upgrades a running cluster of 4 nodes to a build that supports one more rules version, and checks that
# the version takes effect at the admin's command and not before: once when all nodes are upgraded, and once
# when one is not.
# Usage: scripts/check-rules-activation.sh [BASE_PORT]
set -euo pipefail
cd "$(dirname "$0")/.."

coproc port_lease { go run ./internal/testutil/leaseports -count 9; }
read -r -u "${port_lease[0]}" leased_port
declare -ri base_port=${1:-$leased_port}
work_directory=$(mktemp -d)
declare -A process_ids=()

stop_processes() {
  for name in "$@"; do
    kill "${process_ids[$name]}" 2>/dev/null || true
    wait "${process_ids[$name]}" || true
    unset "process_ids[$name]"
  done
}
trap 'stop_processes "${!process_ids[@]}"; rm -rf "$work_directory"' EXIT

wait_until() {
  local -ri deadline=$((SECONDS + 120))
  until "$@" >/dev/null 2>&1; do
    if ((SECONDS > deadline)); then
      tail -n 5 "$cluster"/*.log >&2
      echo "timed out: $*" >&2
      exit 1
    fi
    sleep 0.2
  done
}

start_node() {
  "$work_directory/$2" node "$cluster/node-$1" 2>>"$cluster/node-$1.log" &
  process_ids[$1]=$!
}

upgrade_node() {
  stop_processes "$1"
  start_node "$1" next
  wait_until curl --fail "http://127.0.0.1:$((base_port + 4 + $1))/readyz"
}

run_quorate() { "$work_directory/next" "$@"; }

submit_claims() {
  for ((seed = 1; ; seed++)); do
    run_quorate sim claims --count 10 --seed "$seed" | run_quorate submit - >>"$cluster/results.jsonl" 2>>"$cluster/submit.log"
    [[ ! -e $cluster/stop ]] || return 0
  done
}

is_awaiting_activation() { run_quorate status | grep "rules $next_version await activation"; }

has_decided_under() { grep -q "\"rules_version\":$1" "$cluster/results.jsonl"; }

check_activation() {
  local -r mode=$1 cluster=$work_directory/$1
  "$work_directory/current" init "$cluster" --scenario scenarios/scale/replicas-4.yaml --base-port "$base_port" >/dev/null 2>&1
  for index in 0 1 2 3; do start_node "$index" current; done
  "$work_directory/next" gateway "$cluster/gateway" --listen "127.0.0.1:$((base_port + 8))" 2>"$cluster/gateway.log" &
  process_ids[gateway]=$!
  QUORATE_TOKEN=$(<"$cluster/gateway/token")
  export QUORATE_TOKEN QUORATE_GATEWAY=http://127.0.0.1:$((base_port + 8))
  wait_until curl --fail "$QUORATE_GATEWAY/readyz"
  submit_claims &
  process_ids[load]=$!
  wait_until has_decided_under "$version"

  for index in 0 1 2; do upgrade_node "$index"; done
  if [[ $mode == unanimous ]]; then
    upgrade_node 3
    wait_until is_awaiting_activation
  fi
  run_quorate sim claims --count 1 --seed 999999 | run_quorate submit - 2>/dev/null | grep "\"rules_version\":$version" >/dev/null
  local flags=()
  if [[ $mode == override ]]; then
    { run_quorate admin activate-rules "$cluster/admin" "$next_version" 2>&1 || true; } | grep "would stop" >/dev/null
    flags=(--stop-old-nodes)
  fi
  wait_until run_quorate admin activate-rules "$cluster/admin" "$next_version" "${flags[@]}"
  wait_until has_decided_under "$next_version"
  if [[ $mode == override ]]; then
    wait_until grep "has activated rules version $next_version" "$cluster/node-3.log"
    upgrade_node 3
  fi

  # Every quorum now needs the node that was upgraded last.
  stop_processes 0
  touch "$cluster/stop"
  wait "${process_ids[load]}"
  unset "process_ids[load]"
  run_quorate sim claims --count 1 --seed 999998 | run_quorate submit - 2>/dev/null | grep "\"rules_version\":$next_version" >/dev/null
  run_quorate export --claims --since 2000-01-01 >"$cluster/export.jsonl"
  run_quorate verify "$cluster/export.jsonl" --cluster "$cluster/cluster.json" >/dev/null
  run_quorate verify "$cluster/results.jsonl" --cluster "$cluster/cluster.json" >/dev/null
  echo "$mode: rules version $next_version took effect during $(wc -l <"$cluster/results.jsonl") claims"
  stop_processes "${!process_ids[@]}"
}

declare -r rules_path=$PWD/internal/core/rules/rules.go
version=$(sed -n 's/^[[:space:]]*LatestVersion = //p' "$rules_path")
declare -ri version next_version=version+1
sed -e "s/LatestVersion = $version/LatestVersion = $next_version/" \
  -e "/$version: {Version: $version,/{p;s/$version: {Version: $version,/$next_version: {Version: $next_version,/;}" "$rules_path" >"$work_directory/rules.go"
printf '{"Replace": {"%s": "%s"}}' "$rules_path" "$work_directory/rules.go" >"$work_directory/overlay.json"
go build -o "$work_directory/current" ./cmd/quorate
go build -overlay "$work_directory/overlay.json" -o "$work_directory/next" ./cmd/quorate
check_activation unanimous
check_activation override
