#!/usr/bin/env bash
# Runs every test that calls selection.SkipUnlessSelected or its variant, and fails unless each one has passed.
set -euo pipefail
cd "$(dirname "$0")/.."

# list_selected_tests prints a line for each package: its directory, and the names of its tests.
list_selected_tests() {
  git ls-files -z '*_test.go' | xargs -0 awk '
    /^func / { name = $2; sub(/\(.*/, "", name) }
    /^[[:space:]]*selection\.SkipUnlessSelected(OrRace)?\(/ { directory = FILENAME; sub(/\/[^\/]*$/, "", directory); names[directory] = names[directory] " " name }
    END { for (directory in names) print directory names[directory] }' | sort
}

# run_package DIRECTORY TEST...
run_package() {
  local output name
  if ! output=$(IFS='|'; go -C "$1" test -vet=off -count 1 -timeout 30m -v -run "^(${*:2})\$" 2>&1); then
    echo "$output"
    return 1
  fi
  for name in "${@:2}"; do
    grep -- "^--- PASS: $name " <<<"$output" || { echo "$1: $name is not a test, or was skipped"; return 1; }
  done
}
export -f run_package

selected_tests=$(list_selected_tests)
# The attacks use as many processors as they get, and their limits assume that no other test is running.
attack_pattern='^internal/sim/adversary '
grep -v "$attack_pattern" <<<"$selected_tests" | xargs -L 1 -P "$(($(nproc) / 10 + 1))" bash -c 'run_package "$@"' -
grep "$attack_pattern" <<<"$selected_tests" | xargs -L 1 bash -c 'run_package "$@"' -
