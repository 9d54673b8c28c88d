#!/usr/bin/env bash
# Runs a command with QUORATE_TEST_S3_ENDPOINT set to a temporary SeaweedFS server, which has the buckets quorate-test and quorate-versioned.
# It needs weed on PATH, and 8 loopback ports from FIRST_PORT.
set -euo pipefail
port=${FIRST_PORT:-21900}
directory=$(mktemp -d)
export AWS_ACCESS_KEY_ID=test-key AWS_SECRET_ACCESS_KEY=test-secret AWS_SESSION_TOKEN= QUORATE_TEST_S3_ENDPOINT=http://127.0.0.1:$port
weed -logtostderr server -dir "$directory" -ip 127.0.0.1 -master.telemetry=false -master.peers none -master.volumeSizeLimitMB 256 -volume.max 32 \
  -s3 -s3.port "$port" -s3.port.grpc $((port + 1)) -s3.port.iceberg 0 -s3.localSocket "$directory/s3.sock" \
  -master.port $((port + 2)) -master.port.grpc $((port + 3)) -volume.port $((port + 4)) -volume.port.grpc $((port + 5)) \
  -filer.port $((port + 6)) -filer.port.grpc $((port + 7)) -filer.localSocket "$directory/filer.sock" >"$directory/log" 2>&1 &
server=$!
export QUORATE_TEST_S3_PID=$server
# The next call needs the ports, so the server must have exited.
trap '{ kill -KILL $server; wait $server; } 2>/dev/null || true; rm -rf "$directory"' EXIT
# put_resource PATH ARGUMENT... retries until the server has started.
put_resource() {
  curl --silent --fail --output /dev/null --retry 60 --retry-delay 1 --retry-all-errors --request PUT --aws-sigv4 aws:amz:us-east-1:s3 \
    --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" "$QUORATE_TEST_S3_ENDPOINT/$1" "${@:2}" ||
    { tail "$directory/log"; exit 1; }
}
put_resource quorate-test
# A new server accepts one object, and then blocks writes for about 15 s while it creates its volumes.
for name in 1 2 3; do put_resource "quorate-test/warm-up/$name" --data content; done
put_resource quorate-versioned
put_resource quorate-versioned?versioning= --data '<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>'
"$@"
