#!/usr/bin/env bash
# Runs every test: each Go module, real clusters included, and then each npm
# package if Node.js is installed. Arguments go to `go test`; -short leaves out
# the tests that start processes. With CI set, nothing is skipped for want of a tool,
# and the scripts that show known bugs run last; they need Linux and root.
set -euo pipefail
cd "$(dirname "$0")/.."

# A test cluster is eight processes that mostly wait for epochs to pass.
cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
parallel=$((3 + cores / 4))

# folders_with prints the folders that hold a file of the given name.
folders_with() {
	find . -name node_modules -prune -o -name "$1" -exec dirname {} \; | sort
}

status=0
for module in $(folders_with go.mod); do
	echo "== go test: $module"
	# Go's cache of results does not know that tests build and run the program.
	go -C "$module" test -count 1 -parallel "$parallel" -timeout 20m "$@" ./... || status=1
done

for package in $(folders_with package-lock.json); do
	if ! command -v npm >/dev/null; then
		echo "== skipped $package: npm is not installed"
		[ -z "${CI:-}" ] || status=1
		continue
	fi
	echo "== npm test: $package"
	(cd "$package" && npm ci --no-audit --no-fund && npm test) || status=1
done

if [ -n "${CI:-}" ]; then
	echo "== known bugs"
	go test -count 1 -parallel $((1 + cores / 4)) -timeout 60m -v -run TestScripts ./internal/testing/known -scripts "$@" | grep -v '^=== ' || status=1
fi
exit $status
