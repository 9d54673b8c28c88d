#!/usr/bin/env bash
# Times `quorate submit` against a temporary 13-node cluster whose models take 500 ms.
# Usage: scripts/time-submit.sh QUORATE [BASE_PORT]. It uses the 27 ports from BASE_PORT.
set -euo pipefail
hot_row_count=${HOT_ROW_COUNT:-10000} concurrency=${CONCURRENCY:-2000}
# shellcheck source=scripts/temporary-cluster.sh
source "$(dirname "$0")/temporary-cluster.sh"
start_cluster "$1" "${2:-17400}" --scenario "$(realpath "$(dirname "$0")/../scenarios/scale/small-claims.yaml")"

get_gateway_cpu_seconds() { curl -s "$QUORATE_GATEWAY/metrics" | awk '$1 == "process_cpu_seconds_total" { print $2 }'; }

# Replaces each claim on standard input by the first, and makes all but the first its amendments.
join_histories() { awk -v id="$1" 'NR == 1 { first = $0 } { $0 = first; sub(/"claim_id":"[^"]*"/, "\"claim_id\":\"" id (NR > 1 ? "~" NR : "") "\""); print }'; }

# Submits standard input, and prints the rate and the CPU time per row.
time_submission() {
	cat >"claims.jsonl"
	local TIMEFORMAT='%R %U %S' initial_cpu_seconds
	initial_cpu_seconds=$(get_gateway_cpu_seconds)
	{ time "$quorate" submit "claims.jsonl" --concurrency "$concurrency" >"results.jsonl" 2>"submit.log"; } 2>"time" ||
		{ tail -n 3 "submit.log" >&2; exit 1; }
	awk -v name="$1" -v rows="$(wc -l <"results.jsonl")" -v from="$initial_cpu_seconds" -v to="$(get_gateway_cpu_seconds)" '{
		printf "%s: %d rows in %.2f s, %.0f rows/s; CPU ms per row: submit %.3f, gateway %.3f\n",
			name, rows, $1, rows / $1, 1000 * ($2 + $3) / rows, 1000 * (to - from) / rows }' "time"
}

"$quorate" sim claims --seed 1 --count 15000 | time_submission "1 KB"
"$quorate" sim claims --seed 2 --count 2000 --narrative-bytes 60000 | time_submission "60 KB"
"$quorate" sim claims --seed 3 --count "$hot_row_count" | join_histories HOT | time_submission "one history"
