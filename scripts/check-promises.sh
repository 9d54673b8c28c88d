#!/usr/bin/env bash
# Records the traffic of a local cluster through seeded faults, and checks it against the documented promises.
# It needs weed on PATH and about 5 cores. DIRECTORY must not exist, and keeps the logs and the recording.
# Usage: scripts/check-promises.sh DIRECTORY [FLAG of `conformance run`...]
set -euo pipefail
directory=$(realpath "$1") base_port=${BASE_PORT:-26000}
cd "$(dirname "$0")/.."
binaries=$directory/bin
mkdir "$directory" "$binaries"
export CGO_ENABLED=0
go build -o "$binaries" ./cmd/quorate ./internal/sim/byzantinenode
go build -C conformance -o "$binaries" .
FIRST_PORT=$((base_port + 150)) scripts/with-s3-server.sh "$binaries/conformance" run -directory "$directory/run" \
  -quorate "$binaries/quorate" -byzantine-node "$binaries/byzantinenode" -base-port "$base_port" "${@:2}"
