#!/usr/bin/env bash
# Submits COUNT claims at once to a temporary cluster, and prints the time and the gateway's responses by status.
# Usage: [COUNT=2000] [NARRATIVE_BYTES=60000] [SCENARIO=FILE] [BASE_PORT=17400] scripts/time-burst.sh QUORATE [FLAG_OF_SUBMIT...]
# Pass --bulk=false for live claims, except to a release that lacks that flag.
set -euo pipefail
# shellcheck source=scripts/temporary-cluster.sh
source "$(dirname "$0")/temporary-cluster.sh"
start_cluster "$1" "${BASE_PORT:-17400}" ${SCENARIO:+--scenario "$(realpath "$SCENARIO")"}

count=${COUNT:-2000}
"$quorate" sim claims --seed "$RANDOM" --count "$count" --narrative-bytes "${NARRATIVE_BYTES:-60000}" >claims.jsonl
TIMEFORMAT='%R s'
time "$quorate" submit claims.jsonl --concurrency "$count" "${@:2}" >/dev/null
curl -s "$QUORATE_GATEWAY/metrics" | awk -F '[" ]' '/^quorate_gateway_requests_total.*route="\/v1\/claims"/ && $NF > 0 { print "HTTP " $2 ": " $NF }'
