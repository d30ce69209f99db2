#!/usr/bin/env bash
# Runs workloads that are hard on a store, each on three nodes of this Linux machine, and
# prints a line for each. PROGRAM, LOADER and PORT are as for bench.sh. It needs jq and curl.
#
#   scripts/workloads.sh WORKLOAD...        the workloads are the functions below
#
# For names, NAMES is a file of package names, one a line; by default they are apt's.
set -euo pipefail
scripts=$(dirname "$0")
export NODES=3 SEALERS=3 DURATION=${DURATION:-20s}
work=$(mktemp -d) dev=''
trap '[ -z "$dev" ] || { kill "$dev"; wait "$dev"; }; rm -rf "$work"' EXIT

# run RECORDS SHARDS RATE [bench flags]
run() {
	RECORDS=$1 SHARDS=$2 MAX_SHARDS=$2 RATES=$3 "$scripts/bench.sh" plain "${@:4}" 2>"$work/log" | jq -r --arg name "$workload" '
		"\($name): \(1e6 / .sealed_per_cpu_s | round) us a write, \(.sealed_per_s | round)/s, ack \(.ack_p99_ms | round) ms, read \(.read_p99_ms | round) ms," +
		" \(.refused) refused, \(.wrong_answers) wrong, memory \(.nodes.peak_resident_bytes / 1e6 | round) MB," +
		" disk \(.nodes.peak_disk_bytes / 1e6 | round) MB, \(.nodes.written_bytes_per_write) B written" ' || tail -3 "$work/log"
}

ordinary() { run 600000 64 15000; }
overwrites() { run 600000 64 15000 --load overwrite; }
deletes() { run 600000 64 15000 --load delete; }
appends() { PAGE_RECORDS=128 SLOTS=4096 run 100000 1 8000 --load append --keys ascending; }
empty_values() { run 600000 64 15000 --value-bytes 0; }
values_4k() { run 150000 64 4000 --value-bytes 4096; }
values_1m() { run 1000 16 30 --value-bytes 699000; }
long_keys() { run 200000 64 5000 --key-bytes 1024; }
grown_pages() { PAGE_RECORDS=128 SLOTS=64 run 655000 8 4000; }
tiny_shards() { PAGE_RECORDS=16 SLOTS=16 run 200000 4096 8000; }
one_shard() { PAGE_RECORDS=128 SLOTS=4096 run 300000 1 8000; }

names() {
	if [ -n "${NAMES:-}" ]; then cp "$NAMES" "$work/names"; else apt-cache pkgnames >"$work/names"; fi
	DEV_FLAGS="--sample $work/names" run 600000 64 15000 --keys "$work/names"
}

# bulk times the commands that write or read a whole registry of two million records.
bulk() {
	"$PROGRAM" dev --dir "$work/cluster" --port "${PORT:-7400}" --nodes 3 --shards 64 --slots 1024 >"$work/dev.out" &
	dev=$!
	head -c $((2000000 * 174)) /dev/urandom | base64 -w 232 | sed -E '1s/.*/key\tvalue/; 2,$s/.{32}/&\t/' >"$work/table.tsv"
	until grep -qs '^ready' "$work/dev.out"; do kill -0 "$dev" && sleep 0.2; done
	timed import "$work/table.tsv"
	timed range '' ''
	timed export "$work/export"
	timed audit --full
}

server_cpu() { jq -r '.[].url + "/v1/stats"' "$work/cluster/processes.json" | xargs curl -s | jq -s 'map(.cpu_s) | add'; }

timed() {
	local began=$EPOCHREALTIME cpu
	cpu=$(server_cpu)
	"$PROGRAM" --config "$work/cluster/client.json" "$@" >/dev/null 2>"$work/log" || tail -3 "$work/log"
	awk "BEGIN { printf \"$1: %.1f s, %.1f CPU-seconds of the servers\n\", $EPOCHREALTIME - $began, $(server_cpu) - $cpu }"
}

for workload; do "${workload//-/_}"; done
