#!/usr/bin/env bash
# Measures two programs side by side on a quiet Linux machine of 32 cores, each with its own load generator.
# It prints a line for each round, and needs jq. A comparison takes five to seven minutes, and up to 40 GB of disk.
#
#   scripts/compare.sh OLD NEW COMPARISON
#
#   peak    the six-core shape, at rates a tenth apart from FROM up, until one breaks a limit. Three turns, in which the two change cores
#   dense   three rounds on 24 full shards. Beside them NEW alone gets large values and ascending keys
#   full    three rounds on 36 full shards and three nodes of one core. Beside them NEW alone gets old reads, and is compared with the etcd at ETCD
#   crowd   three rounds of 1,000 publishers. Then NEW has OLD's publishers, which send each write alone
#
# SHRINK divides the records, rates and times, and pins nothing. That only tries the script.
set -euo pipefail
old=$(realpath "$1") new=$(realpath "$2") scripts=$(realpath "$(dirname "$0")")
: "${PORT:=7400}" "${SHRINK:=1}"
results=$(mktemp -d)
trap 'rm -r "$results"' EXIT
cells=0 pids=()

pinned() { ((SHRINK > 1)) || echo "$1"; }

# cell NAME PROGRAM SERVER_CORES LOAD_CORES RECORDS RATES SECONDS SHAPE [bench flags] starts bench.sh.
cell() {
	local rates
	rates=$(for rate in $6; do echo $((rate / SHRINK)); done)
	cells=$((cells + 1))
	PROGRAM=$2 SERVER_CORES=$(pinned "$3") LOAD_CORES=$(pinned "$4") RECORDS=$(($5 / SHRINK)) RATES=$rates DURATION=$((2 + ($7 - 2) / SHRINK))s \
		PORT=$((PORT + 100 * cells)) "$scripts/bench.sh" "${@:8}" 2>"$results/$cells.log" | jq -r --arg name "$1" 'select(.started_at) | [$name] + ([
			.offered_per_s, .sealed_per_s, 1e6 / ([.sealed_per_cpu_s, 1] | max), .cores_busy_percent,
			([.ack_p99_ms, 99999] | min), ([.read_p99_ms, 99999] | min), .wrong_answers
		] | map(round)) + .broken_limits | join(" ")' >"$results/$cells" || echo "$1 failed: $(tail -1 "$results/$cells.log")" >>"$results/$cells" &
	pids[cells]=$!
}

# finish waits for the cells, and prints their lines.
finish() {
	for i in "${!pids[@]}"; do
		wait "${pids[i]}"
		cat "$results/$i"
	done
	pids=()
}

peak() {
	local from=42000 rates cores=(0-5 6-13 16-21 22-29)
	! grep -q avx512ifma /proc/cpuinfo || from=68000
	rates=$(jq -n "range(8) | ${FROM:-$from} * pow(1.1; .) | round")
	for _ in $(seq "${TURNS:-3}"); do
		MISSES=1 cell old "$old" "${cores[@]::2}" 4000000 "$rates" 12 six-core
		MISSES=1 cell new "$new" "${cores[@]:2}" 4000000 "$rates" 12 six-core
		finish
		cores=("${cores[@]:2}" "${cores[@]::2}")
	done
}

dense() {
	cell old "$old" 0-4 5-6 8784000 "12000 12000 12000" 45 dense
	cell new "$new" 8-12 13-14 8784000 "12000 12000 12000" 45 dense
	cell large-values "$new" 16-21 22-23 400000 "10000 10000" 12 large-values
	cell ascending "$new" 24-29 30-31 500000 "15000 15000 15000 30000" 30 ascending
	finish
}

full() {
	# Each shard gets its 25 writes a second. One sealer is still far more than three nodes' share.
	MEMORY=1280MiB NODES=3 SEALERS=1 cell old "$old" 0-5 6-7 13176000 "1020 1020 1020" 40 full
	MEMORY=1280MiB NODES=3 SEALERS=1 cell new "$new" 8-13 14-15 13176000 "1020 1020 1020" 40 full
	cell old-reads "$new" 16-21 22-23 1000000 "15000 15000 15000 30000" 30 old-reads
	for _ in ${ETCD:+1 2 3}; do
		SHARDS=128 SEALERS=3 cell batched "$new" 24-27 28-31 1000000 8000 16 six-core --batched
		wait "${pids[cells]}"
		GOMAXPROCS=2 GOGC=400 taskset -c 24-31 go run -C "$scripts/../research/etcd" . -etcd "$ETCD" -rate 8000 -duration 15s |
			awk -F ' *[|] *' '$2 == 2000 { printf "etcd 8000 %d %.0f\n", $3, 1e6 / $5 }' >>"$results/$cells"
	done
	finish
}

crowd() {
	export NODES=3 SHARDS=128 PAGE_RECORDS=48 PUBLISHERS=$((1000 / SHRINK))
	cell old "$old" 0-6 7-15 1000000 "20000 20000 20000" 30 crowd
	cell new "$new" 16-22 23-31 1000000 "20000 20000 20000" 30 crowd
	finish
	cell new "$new" 0-6 7-15 1000000 "20000 20000 20000" 30 crowd
	LOADER=$old cell old-publishers "$new" 16-22 23-31 1000000 "20000 20000 20000" 30 crowd
	finish
}

case ${3:-} in
peak | dense | full | crowd)
	echo "name offered sealed us_a_write busy_percent ack_p99_ms read_p99_ms wrong broken_limits"
	"$3"
	;;
*)
	echo "there is no comparison ${3:-}; want peak, dense, full or crowd" >&2
	exit 2
	;;
esac
