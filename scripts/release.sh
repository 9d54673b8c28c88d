#!/usr/bin/env bash
# Builds one archive per platform and their SHA-256 checksums.
# Usage: scripts/release.sh VERSION [OUTPUT_DIRECTORY]
# PLATFORMS overrides the list of GOOS/GOARCH pairs.
set -euo pipefail
version=${1:?usage: scripts/release.sh VERSION [OUTPUT_DIRECTORY]}
mkdir -p "${2:-dist}"
output_directory=$(cd "${2:-dist}" && pwd)
cd "$(dirname "$0")/.."
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

for platform in ${PLATFORMS:-linux/amd64 linux/arm64 darwin/amd64 darwin/arm64}; do
  name="quorate-$version-${platform/\//-}"
  mkdir "$staging_directory/$name"
  CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} \
    go build -trimpath -ldflags "-s -w -X github.com/lorvane/quorate/internal/config/buildinfo.ReleaseVersion=$version" -o "$staging_directory/$name/quorate" ./cmd/quorate
  # The docs tell users to start from the default policy and prompt, at these paths.
  tar -cf - LICENSE README.md CHANGELOG.md deploy docs examples journal scenarios \
    checker/default_policy.json internal/node/model/default_prompt.tmpl | tar -xf - -C "$staging_directory/$name"
  tar -czf "$output_directory/$name.tar.gz" -C "$staging_directory" "$name"
done
cd "$output_directory"
sha256sum "quorate-$version"-*.tar.gz | tee "quorate-$version-checksums.txt"
