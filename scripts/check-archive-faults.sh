#!/usr/bin/env bash
# Plays scenarios/adversaries/archive.yaml against processes, while two archivers are killed at random and the S3 server is
# slow, is down, and loses objects. It fails if a payment appears while the bucket is down, or if the bucket
# does not become whole. With "healthy" as its second argument, it injects no fault.
# Usage: scripts/with-s3-server.sh scripts/check-archive-faults.sh QUORATE_BINARY [healthy]
set -euo pipefail
cd "$(dirname "$0")/.."
quorate=$1 scenario=scenarios/adversaries/archive.yaml base_port=${BASE_PORT:-21700}
directory=$(mktemp -d) prefix=faults-$RANDOM
archive="s3://quorate-test/$prefix?endpoint=$QUORATE_TEST_S3_ENDPOINT"
export QUORATE_GATEWAY=http://127.0.0.1:$((base_port + 50))
trap 'kill -CONT $QUORATE_TEST_S3_PID; kill $(jobs -p) 2>/dev/null; wait; rm -rf "$directory"' EXIT

call_s3() {
  curl --silent --fail --aws-sigv4 aws:amz:us-east-1:s3 --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \
    --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" "$QUORATE_TEST_S3_ENDPOINT/quorate-test$1" "${@:2}"
}
list_payments() { "$quorate" payments --trial --json --token-file "$directory/gateway/token" 2>/dev/null; }
# run_archiver NAME kills its archiver every 5 to 25 s while the file "faults" exists.
run_archiver() {
  trap 'kill -KILL $archiver; exit' TERM
  while true; do
    "$quorate" archiver "$directory/gateway" 2>>"$directory/archiver-$1.log" &
    archiver=$!
    until sleep $((5 + RANDOM % 21)) && [[ -e $directory/faults ]]; do :; done
    kill -KILL $archiver
    wait $archiver 2>/dev/null || echo killed >>"$directory/kills"
  done
}
inject_faults() {
  sleep 15
  echo "the bucket answers for 0.5 s of every 2.5 s"
  for _ in {1..10}; do
    kill -STOP "$QUORATE_TEST_S3_PID" && sleep 2 && kill -CONT "$QUORATE_TEST_S3_PID" && sleep 0.5
  done
  sleep 10
  echo "the bucket is down"
  kill -STOP "$QUORATE_TEST_S3_PID" && sleep 5
  local first_count last_count
  first_count=$(list_payments | wc -l) && sleep 20 && last_count=$(list_payments | wc -l)
  kill -CONT "$QUORATE_TEST_S3_PID"
  echo "the feed had $first_count payments after 5 s of that, and $last_count at its end"
  ((first_count > 0 && first_count == last_count))
  sleep 15
  call_s3 "?list-type=2&prefix=$prefix%2F" | grep -oP '(?<=<Key>)[^<]+' | shuf | awk 'NR % 5 == 0' >"$directory/deleted"
  echo "the bucket loses $(wc -l <"$directory/deleted") objects, a fifth of all"
  while read -r key; do call_s3 "/$key" --request DELETE; done <"$directory/deleted"
}

"$quorate" init "$directory" --scenario $scenario --base-port "$base_port" --archive "$archive" >/dev/null
for node in "$directory"/node-*; do
  GOMAXPROCS=2 "$quorate" node "$node" --scenario $scenario 2>"$node.log" &
done
"$quorate" gateway "$directory/gateway" --listen "${QUORATE_GATEWAY#http://}" 2>"$directory/gateway.log" &
curl --silent --fail --output /dev/null --retry 60 --retry-delay 1 --retry-all-errors "$QUORATE_GATEWAY/readyz"
run_archiver first &
run_archiver second &
"$quorate" bench $scenario --cluster "$directory" --seed "$RANDOM" --log-level warn >"$directory/report" &
load=$!
if [[ ${2-} != healthy ]]; then
  touch "$directory/faults"
  inject_faults
fi
wait $load || { cat "$directory/report"; exit 1; }
rm -f "$directory/faults"
grep -E '^(submitted|refused|latency|overhead|throughput|violations)' "$directory/report"
echo "$(cat "$directory/kills" 2>/dev/null | wc -l) archivers were killed"

# Each of the two replicas that withhold may cost each claim one rationale.
claim_count=$(awk '$1 == "submitted" { print $2 }' "$directory/report") start=$SECONDS
until list_payments | tail -n 1 >"$directory/payment.json" &&
  "$quorate" archive verify --archive "$archive" --cluster "$directory/cluster.json" --extends "$directory/payment.json" >"$directory/verified" 2>&1 &&
  awk -v count="$claim_count" '$1 == "claims:" && $2 == count && $(NF - 4) <= 2 * count { found = 1 } END { exit !found }' "$directory/verified"; do
  if ((SECONDS - start > 240)); then
    tail -n 20 "$directory/verified" "$directory"/archiver-*.log
    exit 1
  fi
  sleep 5
done
echo "the bucket was whole $((SECONDS - start)) s after the load"
cat "$directory/verified"
