#!/usr/bin/env bash
# Builds an archive for each platform, with the program and the manual, and a
# list of their checksums. The C library needs a C compiler for its platform, so
# only the archive for this machine's has it.
#
#   scripts/release.sh VERSION [OS/ARCH...]
#
# They go to $DIST, by default dist/.
set -euo pipefail
version=${1:?usage: scripts/release.sh VERSION [OS/ARCH...]}
shift
[ $# -gt 0 ] || set -- linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
root=$(cd "$(dirname "$0")/.." && pwd)
dist=${DIST:-$root/dist}
mkdir -p "$dist"
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT

for platform in "$@"; do
	name=shardroot-$version-${platform/\//-}
	mkdir "$stage/$name"
	CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -C "$root" -trimpath \
		-ldflags "-s -w -X github.com/shardroot/shardroot/internal/format/release.name=$version" -o "$stage/$name/" ./cmd/shardroot
	# These are all that the README and the manual link to.
	(cd "$root" && tar -c LICENSE ./*.md deploy docs journal client/example_test.go testdata/vectors testdata/faults \
		cmd/libshardroot/shardroot.h python/pyproject.toml python/shardroot/*.py python/shardroot/py.typed) | tar -C "$stage/$name" -x
	if [ "$platform" = "$(go env GOHOSTOS)/$(go env GOHOSTARCH)" ]; then
		CGO_ENABLED=1 go build -C "$root" -trimpath -buildmode=c-shared -ldflags "-s -w" -o "$stage/libshardroot.so" ./cmd/libshardroot
		mv "$stage/libshardroot.so" "$stage/$name/python/shardroot"
	fi
	tar -C "$stage" -czf "$dist/$name.tar.gz" "$name"
	echo "$dist/$name.tar.gz"
done
(cd "$dist" && shasum -a 256 "shardroot-$version"-*.tar.gz >"shardroot-$version.sha256")
