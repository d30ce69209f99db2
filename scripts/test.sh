#!/usr/bin/env bash
# Runs every test: each Go module, real clusters included, and the TypeScript
# client if Node.js is installed. Arguments go to `go test`; -short leaves out
# the tests that start processes. With CI set, nothing is skipped for want of a tool,
# and the slow tests of known bugs run last; they need Linux and root.
set -euo pipefail
cd "$(dirname "$0")/.."

# A test cluster is eight processes that mostly wait for epochs to pass.
cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
parallel=$((3 + cores / 4))
# Go's cache of results does not know that tests build and run the program.
flags=(-count 1 "$@")

go_modules() {
	local module status=0
	for module in "$@"; do
		echo "== go test: $module"
		go -C "$module" test -parallel "$parallel" -timeout 20m "${flags[@]}" ./... || status=1
	done
	return $status
}

product() { go_modules .; }

other_modules() {
	local modules
	read -ra modules <<<"$(find internal research -name go.mod -exec dirname {} \; | sort | xargs)"
	go_modules "${modules[@]}"
}

typescript() {
	if ! command -v npm >/dev/null; then
		echo "== skipped js: npm is not installed"
		[ -z "${CI:-}" ]
		return
	fi
	echo "== npm test: js"
	cd js && npm ci --no-audit --no-fund && TEST_FILES_AT_ONCE=$((1 + cores / 8)) npm test
}

# The suites run side by side where there are cores for that. The first prints as it goes.
logs=$(mktemp -d)
trap 'rm -rf "$logs"' EXIT
for suite in other_modules typescript; do
	{ $suite || touch "$logs/failed"; } >"$logs/$suite.log" 2>&1 &
	[ "$cores" -ge 16 ] || wait
done
product || touch "$logs/failed"
wait
cat "$logs"/*.log
[ ! -e "$logs/failed" ]
