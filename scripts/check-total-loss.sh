#!/usr/bin/env bash
# Destroys all disks of 13 nodes under load, LOSS_COUNT times (default 20), and each time follows "Restore the whole cluster" in
# docs/guides/runbooks.md. Every second loss also replaces the node directories by the backup of their first start, and every
# fourth follows a move of the archive. It fails if a shown payment or a cursor changes, or if an export or a retry fails.
# It needs jq and 27 ports from BASE_PORT. Run it as the unprivileged user that the services would have.
# Usage: scripts/with-s3-server.sh scripts/check-total-loss.sh QUORATE_BINARY [LOSS_COUNT]
set -euo pipefail
quorate=$(realpath "$1") loss_count=${2:-20} base_port=${BASE_PORT:-21800}
scenario=$(realpath "$(dirname "$0")/../scenarios/faults/total-loss.yaml")
directory=$(mktemp -d) prefix=total-loss-$RANDOM
cd "$directory"
export QUORATE_GATEWAY=http://127.0.0.1:$((base_port + 26))
declare -A pids
stop_all() {
  local status=$?
  touch stopping
  { kill "${pids[@]}"; wait; } 2>/dev/null || true
  if ((status == 0)); then rm -rf "$directory"; else echo "FAILED; the logs are in $directory" >&2; fi
}
trap stop_all EXIT

fail() { echo "$1" >&2; exit 1; }
# get_bucket_url MOVE_COUNT alternates between the server's two buckets, because set-archive refuses two prefixes of one.
get_bucket_url() {
  local bucket_names=(quorate-test quorate-versioned)
  echo "s3://${bucket_names[$1 % 2]}/$prefix/$1?endpoint=$QUORATE_TEST_S3_ENDPOINT"
}
# wait_until TIMEOUT_SECONDS COMMAND...
wait_until() {
  local deadline=$((SECONDS + $1))
  until "${@:2}"; do
    ((SECONDS < deadline)) || fail "timeout of $1 s in: ${*:2}"
    sleep 0.5
  done
}

# start_process NAME ARGUMENT... does nothing if that process runs.
start_process() {
  [[ -n ${pids[$1]-} ]] && return
  GOMAXPROCS=2 "$quorate" "${@:2}" 2>>"$1.log" &
  pids[$1]=$!
}
start_services() {
  start_process gateway gateway prod/gateway --listen "${QUORATE_GATEWAY#http://}"
  start_process archiver archiver prod/gateway
  for name in "${node_names[@]}"; do start_process "$name" node "prod/$name" --scenario "$scenario"; done
}
kill_processes() {
  for name in "$@"; do kill -KILL "${pids[$name]}"; done
  for name in "$@"; do
    wait "${pids[$name]}" 2>/dev/null || true
    unset "pids[$name]"
  done
}
is_ready() { curl --silent --fail --output /dev/null "$QUORATE_GATEWAY/readyz"; }

# submit_claims repeats a file that a loss has interrupted, as a client must.
submit_claims() {
  for ((seed = 1; ; seed++)); do
    "$quorate" sim claims --seed $seed --count 200 >claims.jsonl
    until "$quorate" submit claims.jsonl --bulk=false --concurrency 16 --retry-timeout 5s >/dev/null 2>>submit.log; do
      [[ -e stopping ]] && return
      sleep 1
    done
    [[ -e stopping ]] && return
  done
}
# read_payments CURSOR_FILE prints what no restore may change of each payment in the next page, and advances the cursor.
read_payments() {
  local page
  page=$(curl --silent --header "Authorization: Bearer $QUORATE_TOKEN" "$QUORATE_GATEWAY/v1/trial/payments?limit=1000&after=$(<"$1")") || return
  [[ $page != *'"invalid_cursor"'* ]] || touch invalid-cursor
  jq --exit-status .cursor <<<"$page" >/dev/null 2>&1 || return
  jq --raw-output '.trial_payments[] | "\(.claim_id) \(.trial_cents) \(.certificate.index) \(.certificate.record)"' <<<"$page"
  jq --raw-output .cursor <<<"$page" >"$1"
}
# follow_payments keeps one cursor through all losses.
follow_payments() {
  until [[ -e stopping ]]; do
    read_payments payer-cursor >>shown || true
    sleep 0.1
  done
}
has_shown_more_than() { (($(wc -l <shown) > $1)); }
has_reread() { read_payments reread-cursor >>reread && (($(wc -l <reread) >= $1)); }

move_archive() {
  local previous_url=$archive flags=(--allow-lost)
  archive=$(get_bucket_url "$1")
  "$quorate" admin set-archive prod/admin "$previous_url" "$archive" >>admin.log 2>&1
  # The versioned bucket must be accepted without the flag.
  [[ $archive == s3://quorate-versioned/* ]] || flags+=(--allow-single-copy)
  "$quorate" admin set-archive prod/admin "$archive" "${flags[@]}" --timeout 10m >>admin.log 2>&1
}

# is_diagnosed succeeds once the committee serves, or the next step is to accept a loss without a flag.
is_diagnosed() { "$quorate" admin diagnose prod/admin >diagnosis 2>>admin.log || grep --quiet 'run `quorate admin accept-loss`, which' diagnosis; }
restore_cluster() {
  for name in "${node_names[@]}"; do
    rm -f "prod/$name/first-start"
    "$quorate" restore "prod/$name" >>restore.log 2>&1
  done
  start_services
  wait_until 120 is_diagnosed
  "$quorate" admin accept-loss prod/admin >accepted 2>&1
  "$quorate" archiver take-over prod/gateway >>admin.log 2>&1
}

# check_shown_payments reads the feed again from its start.
check_shown_payments() {
  local shown_count
  shown_count=$(wc -l <shown)
  : >reread-cursor >reread
  wait_until 300 has_reread "$shown_count"
  cmp <(head -n "$shown_count" shown) <(head -n "$shown_count" reread) || fail "the feed differs from the payments that it has shown"
  [[ -z $(cut -d ' ' -f 1 reread | sort | uniq -d) ]] || fail "the feed pays a claim twice"
  [[ ! -e invalid-cursor ]] || fail "a cursor has become invalid"
}
# check_export FLAG...
check_export() {
  "$quorate" export --claims "$@" >export.jsonl 2>>export.log
  "$quorate" verify export.jsonl --cluster prod/cluster.json --complete >verified 2>&1
}
is_archive_complete() {
  "$quorate" archive verify --archive "$archive" --cluster prod/cluster.json --extends export.jsonl --allow-lost >archive-verified 2>&1 &&
    grep --quiet ' 0 not archived yet' archive-verified
}

((EUID != 0)) || fail "run this script as a user other than root"
archive=$(get_bucket_url 0)
"$quorate" init prod --scenario "$scenario" --base-port "$base_port" --archive "$archive" >/dev/null
mapfile -t node_names < <(basename --multiple prod/node-*)
QUORATE_TOKEN=$(<prod/gateway/token)
export QUORATE_TOKEN
start_services
wait_until 60 is_ready
mkdir backup
for name in "${node_names[@]}"; do tar --create --directory prod --exclude "$name/data" --exclude '.*' --file "backup/$name.tar" --warning no-file-changed "$name" || (($? == 1)); done
touch shown payer-cursor
submit_claims &
follow_payments &

for ((loss = 1; loss <= loss_count; loss++)); do
  round_start=$(date --utc +%FT%TZ) description="all disks"
  if ((loss % 4 == 0)); then move_archive $((loss / 4)); fi
  wait_until 120 has_shown_more_than "$(wc -l <shown)"
  sleep $((RANDOM % 15)).$((RANDOM % 10))
  start=$SECONDS
  kill_processes "${node_names[@]}"
  rm -rf prod/node-*/data
  if ((loss % 2 == 0)); then
    kill_processes gateway archiver
    rm -rf prod/node-*
    for name in "${node_names[@]}"; do tar --extract --directory prod --file "backup/$name.tar"; done
    description="all machines"
  fi
  if ((loss % 4 == 0)); then description+=" after a move"; fi
  restore_cluster
  wait_until 120 has_shown_more_than "$(wc -l <shown)"
  outage_seconds=$((SECONDS - start))
  check_shown_payments
  check_export --since "$round_start"
  "$quorate" retry >>retried 2>retry.log
  echo "loss $loss, $description: $(grep -o 'keeps the first [0-9]* records' accepted), $(grep -o 'known to void [0-9]*' accepted);" \
    "paid again after $outage_seconds s; $(wc -l <reread) payments intact; $(wc -l <export.jsonl) lines exported; retry: $(cut -d '(' -f 1 retry.log | xargs)"
done

touch stopping
check_shown_payments
check_export
wait_until 600 is_archive_complete
cat verified archive-verified
