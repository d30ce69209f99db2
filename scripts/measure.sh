#!/usr/bin/env bash
# Runs the named one-machine experiments of docs/performance.md, and prints a line
# for each result. It needs Linux, jq, curl, 16 or more cores and 30 GB of disk.
#
#   scripts/measure.sh FOLDER EXPERIMENT...
#
# It builds the checkout in the current directory, so it can measure an older
# commit too. FOLDER keeps the binary, the full reports and the preloaded clusters,
# which a later call reopens. The experiments are the functions at the end.
set -euo pipefail
mkdir -p "$1"
work=$(realpath "$1")
shift
: "${PORT:=7400}" "${DURATION:=20s}" "${HOT_DURATION:=8s}" "${SHARDS:=8192}" "${RECORDS:=4200000}"
: "${RATES:=10000 40000}" "${HOT_RATES:=25000 50000}" "${HOT_RECORDS:=366000}" "${WARM_UP:=6s}"
binary=$work/shardroot
[ -x "$binary" ] || go build -o "$binary" ./cmd/shardroot
all_cores=0-$(($(nproc) - 1))
server_cores=$all_cores load_cores=$all_cores dev='' cluster='' load=()

now() { date +%s.%N; }
since() { awk -v a="$1" -v b="$(now)" 'BEGIN { printf "%.1f", b - a }'; }
shardroot() { taskset -c "$load_cores" "$binary" --config "$cluster/client.json" --json "$@"; }

stop() {
	[ -z "$dev" ] || { kill "$dev" && wait "$dev"; } || true
	dev=
}
trap stop EXIT

# start NAME FLAGS... creates or reopens a cluster.
start() {
	local began
	began=$(now) cluster=$work/$1
	shift
	: >"$work/dev.out"
	taskset -c "$server_cores" "$binary" dev --dir "$cluster" --port "$PORT" "$@" >"$work/dev.out" 2>>"$work/dev.err" &
	dev=$!
	until grep -q '^ready' "$work/dev.out"; do
		kill -0 "$dev" || { tail -3 "$work/dev.err" && exit 1; }
		sleep 0.1
	done
	echo "${cluster##*/}: ready in $(since "$began") s"
}

# preload FLAGS... names the load of the following runs, and preloads it once.
preload() {
	[ -f "$cluster/seed" ] || echo $((RANDOM * 32768 + RANDOM)) >"$cluster/seed"
	load=(--seed "$(cat "$cluster/seed")" "$@")
	[ ! -f "$cluster/round" ] || return 0
	shardroot bench "${load[@]}" --duration 0 | jq -r '"preloaded in \(.preload_s) s"'
	echo 0 >"$cluster/round"
}

# run LABEL FLAGS... prints one timed run. Latencies are p99, in ms.
run() {
	local label=$1 round=$(($(cat "$cluster/round") + 1))
	shift
	echo "$round" >"$cluster/round"
	shardroot bench "${load[@]}" --round "$round" "$@" | tee -a "$work/reports.jsonl" | jq -r --arg name "$label" '
		def ms: if . > 1e6 or . < 0 then "never" elif . < 100 then (. * 10 | round) / 10 else round end;
		"\($name): w/s \(.sealed_per_s | round) r/s \(.reads_per_s | round) ack \(.ack_p99_ms | ms)" +
		" read \(.read_p99_ms | ms) old \(.old_read_p99_ms | ms) range \(.range_p99_ms | ms) gap \(.max_root_gap_ms | ms)" +
		" refused \(.refused) wrong \(.wrong_answers) cpu \(.server_cpu_s | round) w/cpu \(.sealed_per_cpu_s) slots \(.median_slots_used)"'
}

nodes() { jq -r ".[] | select(.name | startswith(\"node\")) | $1" "$cluster/processes.json"; }

# memory prints the highest resident size that any node has had.
memory() {
	nodes '"/proc/\(.pid)/status"' | xargs cat | awk '/^VmHWM/ && $2 > most { most = $2 } END { printf "node peak %d MiB\n", most / 1024 }'
}

# The page size gives the median shard at least 200 slots.
open_registry() {
	start registry --shards "$SHARDS" --slots 512 --page-records $((RECORDS / SHARDS / 150)) --nodes 16 --sealers 5
	preload --records "$RECORDS"
}

# The servers get six cores and the load the others.
open_hot_shard() {
	local fixed=()
	server_cores=0-5 load_cores=6-$(($(nproc) - 1))
	if [[ $("$binary" dev --help) == *--max-shards* ]]; then fixed=(--max-shards 1); fi
	start hot-shard --shards 1 --slots 4096 --nodes 3 --sealers 3 --cores "${HOT_CORES:-2}" "${fixed[@]}"
	preload --load hot-shard --records "$HOT_RECORDS"
}

# The experiments.

machine() {
	echo "$(nproc) cores,$(grep -m1 'model name' /proc/cpuinfo | cut -d: -f2), family$(grep -m1 'cpu family' /proc/cpuinfo | cut -d: -f2)," \
		"avx512ifma $(grep -qw avx512ifma /proc/cpuinfo && echo yes || echo no), $(free -g | awk '/^Mem/ { print $2 }') GiB," \
		"$(df -h --output=avail "$work" | tail -1) free"
}

prepare() {
	open_registry && memory
	stop
	open_hot_shard
}

registry() {
	open_registry
	run warm-up --rate "${RATES%% *}" --duration "$WARM_UP"
	for rate in $RATES; do run "$rate" --rate "$rate" --duration "$DURATION"; done
	memory
}

hot_shard() {
	open_hot_shard
	run warm-up --rate "${HOT_RATES%% *}" --duration 2s
	for rate in $HOT_RATES; do run "$rate" --rate "$rate" --duration "$HOT_DURATION"; done
}

for experiment; do
	"${experiment//-/_}"
	stop
	server_cores=$all_cores load_cores=$all_cores
done
