#!/usr/bin/env bash
# Measures what one read of the registry mix costs the servers, in microseconds of CPU.
#
#   scripts/read-cost.sh PROGRAM
#
# Three nodes hold shards of the plain shape. They take its writes with batched reads, with
# single reads and with none, and are profiled. The cost is the difference in serving HTTP,
# scheduling and collecting garbage. The difference in all CPU time is shown too, but the
# store's background work makes it noisy. WARM=300 fills the proof window first. LOADER is the
# program that sends the load, by default the same.
set -euo pipefail
program=$(realpath "$1")
: "${SHARDS:=384}" "${PORT:=7400}" "${SERVER_CORES:=0-11}" "${LOAD_CORES:=12-23}" "${CORES:=4}" "${WARM:=25}" "${PROFILE:=15}"
rate=$((SHARDS * 64)) records=$((SHARDS * 12000)) work=$(mktemp -d)
taskset -c "$SERVER_CORES" "$program" dev --dir "$work/c" --port "$PORT" --pprof-port $((PORT + 50)) --nodes 3 --cores "$CORES" --memory 6GiB \
	--shards "$SHARDS" --max-shards "$SHARDS" --slots 512 --page-records 80 >"$work/out" &
dev=$!
trap 'kill $dev; wait $dev; rm -rf "$work"' EXIT
until grep -qs '^ready' "$work/out"; do
	kill -0 $dev
	sleep 0.2
done

bench() { taskset -c "$LOAD_CORES" "${LOADER:-$program}" bench --config "$work/c/client.json" --json --records $records --seed $$ "$@" | tail -1; }

# profile ROUND WARM [bench flags] profiles the nodes during the end of a run.
profile() {
	local pids=()
	for node in 0 1 2; do
		(sleep $(($2 + 2)) && curl -so "$work/$1-$node" "127.0.0.1:$((PORT + 50 + node))/debug/pprof/profile?seconds=$PROFILE") &
		pids+=($!)
	done
	bench --round "$1" --rate $rate --duration $(($2 + PROFILE + 2))s "${@:3}" | jq -c '{read_p50_ms, read_p99_ms, old_read_p99_ms, refused, wrong_answers, sealed_per_cpu_s}'
	wait "${pids[@]}"
}

# cost ROUND PATTERN is the time that a round's reads added to the stacks that match, for each read.
cost() {
	local round
	for round in "$1" 2; do
		go tool pprof -top -unit ms -nodefraction 0 -nodecount 0 -focus "$2" "$program" "$work/$round"-? 2>/dev/null | awk '/^Showing nodes/ { print $5 + 0 }'
	done | xargs | awk -v reads=$((rate * PROFILE / 4)) '{ printf "%.1f", ($1 - $2) * 1000 / reads }'
}

bench --duration 0 >/dev/null
profile 1 "$WARM" --batched
profile 2 4 --read-rate 1
profile 3 4
for kind in 1:batched 3:single; do
	round=${kind%:*}
	echo "${kind#*:}: $(cost "$round" 'server\.\(\*(Server|gatherer)\)|runtime\.mcall|runtime\.gcBgMarkWorker') us a read," \
		"of which proofs $(cost "$round" 'reads\.\(\*Service\)'); in all $(cost "$round" .)"
done
