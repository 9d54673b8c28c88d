#!/usr/bin/env bash
# Times the commands and routes that read, on 13 nodes with PRELOAD generated decisions and the claims of one load.
# Usage: [PRELOAD=1000000] [RATE=500] [DURATION=20s] scripts/time-reads.sh QUORATE [PORT]. The gateway listens on PORT.
set -euo pipefail
quorate=$(realpath "$1")
export QUORATE_GATEWAY=http://127.0.0.1:${2:-17426} QUORATE_TOKEN
parent=$(mktemp -d)
cd "$parent"
trap 'jobs -p | xargs -r kill; wait; rm -rf "$parent"' EXIT

# The divergence fills the queue.
echo "{name: reads, seed: $RANDOM, duration: ${DURATION:-20s}, load: {rate: ${RATE:-500}}, models: {defaults: {divergence: 0.15}}}" >scenario.yaml
"$quorate" bench scenario.yaml --preload "${PRELOAD:-1000000}" --keep --data-directory . | grep '^submitted'
cluster=$(echo quorate-bench-*)
"$quorate" token add timer --directory "$cluster/gateway" --scope read,audit,review >token
QUORATE_TOKEN=$(<token)
"$quorate" up "$cluster" --listen "${QUORATE_GATEWAY#http://}" >up.log 2>&1 &
until grep -qs 'nodes are ready' up.log; do
	kill -0 $! || { cat up.log >&2; exit 1; }
	sleep 0.1
done

time_command() {
	local start=$EPOCHREALTIME
	"$quorate" "$@" >output 2>errors || { cat errors >&2; exit 1; }
	awk -v name="$*" -v start="$start" -v end="$EPOCHREALTIME" 'END { printf "%-48s %8.2f s, %d lines\n", name, end - start, NR }' output
}
# time_route PATH prints the median and the maximum of 9 requests.
time_route() {
	for _ in {1..9}; do
		curl --silent --show-error --fail --output /dev/null --header "Authorization: Bearer $QUORATE_TOKEN" \
			--write-out '%{time_total} %{size_download}\n' "$QUORATE_GATEWAY$1"
	done | sort -n | awk -v name="$1" 'NR == 5 { median = $1 } END { printf "%-48s %8.1f ms, at most %.1f, %d bytes\n", name, 1000 * median, 1000 * $1, $2 }'
}

time_command report payments # This waits for the gateway's index.
for command in status queue waiting 'report payments' 'report tokens' 'report errors' 'review sample' 'claims --csv' 'payments --trial' export; do
	# shellcheck disable=SC2086 # The words are arguments.
	time_command $command
done
mv output export
time_command verify export --complete --cluster "$cluster/cluster.json"
# Generated decisions have no votes, so this takes the newest commit.
claim_id=$(tail -n 500 export | grep '"outcome":"semantic_commit"' | grep -o '"claim_id":"[^"]*' | sed -n '$s/.*"//p')
for command in get explain audit; do time_command $command "$claim_id"; done
for suffix in '' /latest /history /progress /timeline /blind /audit; do time_route "/v1/claims/$claim_id$suffix"; done
for path in /v1/{decisions,trial/payments,queue,waiting,reports/claims,sample}?limit=2000 /v1/{export,status,policy,evidence,activity,token} \
	/v1/reports/{payments,tokens,errors} /readyz /metrics; do
	time_route "$path"
done
