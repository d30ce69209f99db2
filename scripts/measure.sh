#!/usr/bin/env bash
# Runs the named one-machine experiments of journal/runs-v0.1.0/one-machine.md, and prints a line
# for each result. It needs Linux, jq, curl, 12 or more cores and up to 50 GB of disk.
#
#   scripts/measure.sh FOLDER EXPERIMENT...
#
# It builds the checkout in the current directory, so it can measure an older
# commit too. FOLDER keeps the binary, the full reports and the preloaded clusters,
# which a later call reopens cold. The experiments are the functions at the end.
set -euo pipefail
mkdir -p "$1"
work=$(realpath "$1")
shift
: "${PORT:=7400}" "${DURATION:=20s}" "${HOT_DURATION:=60s}" "${SHARDS:=8192}" "${SLOTS:=256}" "${RECORDS:=3700000}"
: "${RATES:=10000 40000}" "${HOT_RATES:=25000 50000}" "${HOT_RECORDS:=366000}"
: "${SMALL_SHARDS:=512}" "${SMALL_RECORDS:=400000}" "${SMALL_RATE:=5000}" "${IMPORT_RECORDS:=1000000}"
: "${SOAK_RATE:=8000}" "${SOAK_DURATION:=30m}" "${SOAK_INTERVAL:=2m}" "${SOAK_RECORDS:=2500000}" "${SOAK_MEMORY:=3840MiB}"
: "${NODES:=16}" "${DEV_FLAGS:=}" "${BENCH_FLAGS:=}" "${RESTART_RATE:=10000}"
export CGO_ENABLED=0 # Releases are built so.
binary=$work/shardroot
[ -x "$binary" ] || go build -o "$binary" ./cmd/shardroot
all_cores=$(taskset -pc $$ | sed 's/.*: //')
server_cores=$all_cores load_cores=$all_cores servers=() cluster='' load=()

now() { date +%s.%N; }
since() { awk -v a="$1" -v b="$(now)" 'BEGIN { printf "%.1f", b - a }'; }
timed() {
	local label=$1 began
	began=$(now)
	shift
	"$@" | tail -1 | cut -c-60 | tr '\n' ' '
	echo "<- $label in $(since "$began") s"
}
shardroot() { taskset -c "$load_cores" "$binary" --config "$cluster/client.json" --json "$@"; }

stop() {
	for pid in "${servers[@]}"; do { kill "$pid" && wait "$pid"; } 2>/dev/null || true; done
	servers=()
}
trap stop EXIT

# start NAME SHARDS FLAGS... creates or reopens a cluster.
start() {
	local began fixed=()
	began=$(now) cluster=$work/$1
	# Shards must not split, which older commits cannot do anyway.
	if [[ $("$binary" dev --help) == *--max-shards* ]]; then fixed=(--max-shards "$2"); fi
	set -- --shards "${@:2}" "${fixed[@]}"
	: >"$work/dev.out"
	taskset -c "$server_cores" "$binary" dev --dir "$cluster" --port "$PORT" "$@" >"$work/dev.out" 2>>"$work/dev.err" &
	servers+=($!)
	until grep -q '^ready' "$work/dev.out"; do
		kill -0 $! || { tail -3 "$work/dev.err" && exit 1; }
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

define_ms='def ms: if . > 1e6 or . < 0 then "never" elif . < 100 then (. * 10 | round) / 10 else round end;'

# run LABEL FLAGS... prints one timed run. Latencies are p99, in ms.
run() {
	local label=$1 round=$(($(cat "$cluster/round") + 1))
	shift
	echo "$round" >"$cluster/round"
	shardroot bench "${load[@]}" --round "$round" "$@" | tee -a "$work/reports.jsonl" | jq -r --arg name "$label" "$define_ms"'
		"\($name): w/s \(.sealed_per_s | round) r/s \(.reads_per_s | round) ack \(.ack_p99_ms | ms)" +
		" read \(.read_p99_ms | ms) old \(.old_read_p99_ms | ms) range \(.range_p99_ms | ms) gap \(.max_root_gap_ms | ms)" +
		" refused \(.refused) wrong \(.wrong_answers) cpu \(.server_cpu_s | round) w/cpu \(.sealed_per_cpu_s) slots \(.median_slots_used)"'
}

nodes() { jq -r ".[] | select(.name | startswith(\"node\")) | $1" "$cluster/processes.json"; }

# memory prints the highest resident size that any node has had, and its budget.
memory() {
	nodes '"/proc/\(.pid)/status"' | xargs cat | awk -v budget="$(nodes '.command[5]' | sed 1q)" \
		'/^VmHWM/ && $2 > most { most = $2 } END { printf "node peak %d MiB of %s\n", most / 1024, budget }'
}

# Here and in small, the page size gives the median shard at least 200 slots.
# shellcheck disable=SC2086 # Both variables hold several words.
open_registry() {
	start registry "$SHARDS" --slots "$SLOTS" --page-records $((RECORDS / SHARDS / 150)) --nodes "$NODES" --sealers 5 $DEV_FLAGS
	preload --records "$RECORDS" $BENCH_FLAGS
}

# small NAME RECORDS FLAGS... runs the registry load on four nodes.
small() {
	start "$1" "$SMALL_SHARDS" --slots 512 --page-records $(($2 / SMALL_SHARDS / 150)) --nodes 4 --sealers 3 --memory 2GiB
	preload --records "${@:2}"
	run "$1" --rate "$SMALL_RATE" --duration "$DURATION"
	memory
}

# The servers get six cores and the load the others.
open_hot_shard() {
	server_cores=0-5 load_cores=6-$(($(nproc) - 1))
	start hot-shard 1 --slots 4096 --nodes 3 --sealers 3 --cores 2
	preload --load hot-shard --records "$HOT_RECORDS"
}

# revive LABEL starts the first node again, and waits until all its replicas serve.
revive() {
	local began command
	mapfile -t command < <(jq -r '.[0].command[]' "$cluster/processes.json")
	began=$(now)
	"${command[@]}" 2>>"$work/dev.err" &
	servers+=($!)
	until curl -fs -o /dev/null "$(jq -r '.[0].url' "$cluster/processes.json")/readyz"; do
		kill -0 $!
		sleep 0.05
	done
	echo "$1: serving in $(since "$began") s"
}

# The experiments.

machine() {
	echo "$(nproc) cores,$(grep -m1 'model name' /proc/cpuinfo | cut -d: -f2), family$(grep -m1 'cpu family' /proc/cpuinfo | cut -d: -f2)," \
		"avx512ifma $(grep -qw avx512ifma /proc/cpuinfo && echo yes || echo no), $(free -g | awk '/^Mem/ { print $2 }') GiB"
}

registry() {
	open_registry
	for rate in $RATES; do run "$rate" --rate "$rate" --duration "$DURATION"; done
	memory
}

# restart puts the load on a cluster that an earlier experiment left, as soon as it is ready.
restart() {
	open_registry
	for part in first second third; do run "$part" --rate "$RESTART_RATE" --duration 10s; done
}

# bulk times the commands that read or write everything. It spoils the preload for
# later runs, because bench does not know the imported records.
bulk() {
	open_registry
	head -c $((IMPORT_RECORDS * 174)) /dev/urandom | base64 -w 232 | sed -E '1s/.*/key\tvalue/; 2,$s/.{32}/&\t/' >"$work/import.tsv"
	timed "audit --full" shardroot audit --full
	timed range shardroot range '' ''
	timed import shardroot import "$work/import.tsv"
}

# compare lets the checkout in $BASELINE and this one take turns. Both clusters stay
# up, because a restart loses the opening terms.
compare() {
	local top=$work
	use() { work=$top/$1 binary=$top/$1/shardroot cluster=$top/$1/registry; }
	mkdir -p "$top/old" "$top/new"
	cp "$binary" "$top/new"
	go build -C "$BASELINE" -o "$top/old/shardroot" ./cmd/shardroot
	for side in old new; do
		use $side
		PORT=$((PORT + 100))
		open_registry
	done
	for _ in 1 2 3; do
		for side in old new; do
			use $side
			preload --records "$RECORDS"
			for rate in $RATES; do run "$side $rate" --rate "$rate" --duration "$DURATION"; done
		done
	done
	for side in old new; do use $side && memory; done
}

hot_shard() {
	open_hot_shard
	run warm-up --rate "${HOT_RATES%% *}" --duration 2s
	for rate in $HOT_RATES; do run "$rate" --rate "$rate" --duration "$HOT_DURATION"; done
}

hot_shard_variants() {
	open_hot_shard
	for flags in "" --zipf --batched "--write-rate 20000" "--write-rate 20000 --zipf"; do
		# shellcheck disable=SC2086 # There are several flags.
		run "${flags:-even}" --rate "${HOT_RATES##* }" --duration "$HOT_DURATION" $flags
	done
}

init() { timed init "$binary" init --json --dir "$work/init" --shards "$SHARDS" --slots "$SLOTS" 10.0.0.{1..16} && rm -r "$work/init"; }
ordinary() { small ordinary "$SMALL_RECORDS"; }
large_values() { small large-values "$SMALL_RECORDS" --value-bytes 4096; }
long_keys() { small long-keys "$SMALL_RECORDS" --key-bytes 500; }

# soak prints a row for each interval of one long run. Latencies are p99, in ms.
# Memory, compaction debt and disk are the largest node's at the interval's end.
soak() {
	start soak 1024 --slots 512 --page-records $((SOAK_RECORDS / 1024 / 150)) --nodes 4 --sealers 3 --memory "$SOAK_MEMORY"
	preload --records "$SOAK_RECORDS" --batched
	echo "| Minute | Sealed/s | Ack | Read | Older epoch | Range | Refused | Memory, MiB | Compaction debt, MiB | Disk, MiB | Nodes' cores |"
	echo "|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|"
	local figures metrics cpu last_cpu last_at
	scrape() {
		metrics=$(nodes '.url + "/metrics"' | xargs curl -fs)
		cpu=$(awk '$1 == "process_cpu_seconds_total" { sum += $2 } END { print sum }' <<<"$metrics")
	}
	largest() { awk -v name="$1" '$1 == name && $2 > most { most = $2 } END { printf "%d", most / 1048576 }' <<<"$metrics"; }
	scrape
	last_cpu=$cpu last_at=$(now)
	shardroot bench "${load[@]}" --round 1 --rate "$SOAK_RATE" --duration "$SOAK_DURATION" --interval "$SOAK_INTERVAL" |
		tee -a "$work/reports.jsonl" | jq -r --unbuffered "$define_ms"'
		"| \(if has("server_cpu_s") then "All" else .seconds / 60 end) | \(.sealed_per_s | round) | \(.ack_p99_ms | ms)" +
		" | \(.read_p99_ms | ms) | \(.old_read_p99_ms | ms) | \(.range_p99_ms | ms) | \(.refused)"' |
		while read -r figures; do
			if [[ $figures == "| All"* ]]; then echo "$figures | | | | |" && continue; fi
			scrape
			echo "$figures | $(largest process_resident_memory_bytes) | $(largest shardroot_store_compaction_debt_bytes)" \
				"| $(largest shardroot_store_disk_bytes) | $(awk "BEGIN { printf \"%.1f\", ($cpu - $last_cpu) / ($(now) - $last_at) }") |"
			last_cpu=$cpu last_at=$(now)
		done
	memory
}

# Each node holds three quarters of the records. One is then killed, twice.
tenfold() {
	small tenfold $((SMALL_RECORDS * 10))
	kill -9 "$(nodes .pid | sed 1q)"
	sleep 4
	revive restart
	kill -9 $!
	sleep 4
	rm -rf "$(nodes .data_dir | sed 1q)"
	revive wipe
}

for experiment; do
	"${experiment//-/_}"
	stop
	server_cores=$all_cores load_cores=$all_cores
done
