#!/usr/bin/env bash
# Stores claims in a temporary 13-node cluster, and times `export --claims`, its `verify`, and audits in random order.
# Usage: [RATE=2000] [DURATION=8s] scripts/time-audits.sh QUORATE [BASE_PORT]. It uses the 27 ports from BASE_PORT.
set -euo pipefail
# shellcheck source=scripts/temporary-cluster.sh
source "$(dirname "$0")/temporary-cluster.sh"
start_cluster "$1" "${2:-17400}"

echo "{name: audits, seed: $RANDOM, duration: ${DURATION:-8s}, load: {rate: ${RATE:-2000}}}" >scenario.yaml
"$quorate" bench scenario.yaml --cluster cluster >bench.log 2>&1 || tail bench.log >&2

# time_items NAME COUNT_FUNCTION COMMAND... writes the output of COMMAND to the file NAME.
time_items() {
	local start_ticks start_time=$EPOCHREALTIME
	start_ticks=$(count_cpu_ticks)
	"${@:3}" >"$1"
	awk -v name="$1" -v start="$start_time" -v end="$EPOCHREALTIME" -v ticks=$(($(count_cpu_ticks) - start_ticks)) -v count="$($2)" \
		'BEGIN { printf "%s: %d in %.2f s, %.0f a second, %.2f ms of CPU each\n", name, count, end - start, count / (end - start), 10 * ticks / count }'
}
count_bundles() { grep -c '"audit":' export; }
count_audits() { grep -c '^200$' audits; }

time_items export count_bundles "$quorate" export --claims
time_items verify count_bundles "$quorate" verify export --complete --cluster cluster/cluster.json
grep -o '"claim":{"claim_id":"[^"]*' export | shuf -n "${AUDIT_COUNT:-1000}" |
	sed "s|.*\"\(.*\)|url=$QUORATE_GATEWAY/v1/claims/\1/audit\noutput=/dev/null|" >urls
time_items audits count_audits curl --no-progress-meter --parallel --parallel-max 32 \
	--header "Authorization: Bearer $QUORATE_TOKEN" --write-out '%{http_code}\n' --config urls
