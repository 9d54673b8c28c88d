#!/usr/bin/env bash
# Usage: time-target.sh QUORATE SCENARIO [BENCH_FLAG...]
# Runs a scenario on the path that users run, with two buckets in /dev/shm. Beside the report's main lines, it prints
# the machine's processor use and the largest data directory of a node at every 15 s. It needs Linux.
set -euo pipefail
directory=$(mktemp -d -p /dev/shm)
trap 'rm -rf "$directory"' EXIT
"$1" bench "$2" --via http --https-models --archive temporary --archive temporary --data-directory "$directory" "${@:3}" >"$directory/report" 2>"$directory/log" &
bench=$!

read_ticks() { awk '/^cpu / { print $2 + $3, $4 + $7 + $8, $9, $5 + $6 }' /proc/stat; }
sizes=() shares=() ticks=$(read_ticks)
while sleep 15 && [[ -d /proc/$bench ]] && ! grep -q 'reading back' "$directory/log"; do
  # A node deletes files while du runs.
  sizes+=("$({ du -sm "$directory"/*/node-* 2>/dev/null || true; } | sort -n | tail -n 1 | cut -f 1)")
  previous_ticks=$ticks ticks=$(read_ticks)
  shares+=("$(awk '{ total = $5 + $6 + $7 + $8 - $1 - $2 - $3 - $4; printf "%.0f/%.0f/%.0f", 100 * ($5 - $1) / total, 100 * ($6 - $2) / total, 100 * ($7 - $3) / total }' <<<"$previous_ticks $ticks")")
done
wait "$bench" || status=$?
echo "user/system/steal, %     ${shares[*]}"
echo "largest directory, MiB   ${sizes[*]}"
grep -E '^(refused|bulk|latency|from the first|time until|overhead|CPU per|archive|violations)' "$directory/report" || tail "$directory/log"
exit "${status:-0}"
