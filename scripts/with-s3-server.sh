#!/usr/bin/env bash
# Runs a command with QUORATE_TEST_S3_ENDPOINT set to a temporary SeaweedFS server, which has the bucket quorate-test.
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
disown
trap 'kill -KILL $server; rm -rf "$directory"' EXIT
curl --silent --fail --output /dev/null --retry 60 --retry-delay 1 --retry-all-errors --request PUT --aws-sigv4 aws:amz:us-east-1:s3 \
  --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" "$QUORATE_TEST_S3_ENDPOINT/quorate-test" ||
  { tail "$directory/log"; exit 1; }
"$@"
