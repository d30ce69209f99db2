#!/usr/bin/env bash
# Turns one full shard hot several times, and prints a line of JSON for each.
#
#   scripts/hot-shard.sh PROGRAM CASE...
#
# A CASE is a number of reads a second, which may end in :zipf, :epochs (ten of them) or :restart (of all
# processes, just before). The shard cools between cases. LOADER is the program that sends the load, by
# default the same, and DEV_FLAGS go to `shardroot dev`. It needs Linux and jq.
set -euo pipefail
program=$(realpath "$1")
shift
: "${PORT:=7400}" "${SERVER_CORES:=0-5}" "${LOAD_CORES:=6-19}" "${WRITE_RATE:=10000}" "${DURATION:=20s}" "${NODES:=3}"
work=$(mktemp -d) round=0
stop() { kill "$dev" && { wait "$dev" || true; }; }
trap 'stop; rm -rf "$work"' EXIT

start() {
	rm -f "$work/out"
	# shellcheck disable=SC2086 # DEV_FLAGS holds several words.
	taskset -c "$SERVER_CORES" "$program" dev --dir "$work/c" ${DEV_FLAGS:-} "$@" >"$work/out" &
	dev=$!
	until grep -qs '^ready' "$work/out"; do
		kill -0 $dev
		sleep 0.2
	done
}

bench() {
	taskset -c "$LOAD_CORES" "${LOADER:-$program}" bench --config "$work/c/client.json" --json --load hot-shard --seed $$ "$@"
}

start --port "$PORT" --nodes "$NODES" --sealers 3 --shards 1 --max-shards 1 --slots 4096 --page-records 128
bench --duration 0 >/dev/null
for case in "$@"; do
	flags=() round=$((round + 1))
	case ${case#*:} in
	zipf) flags=(--zipf) ;;
	epochs) flags=(--epochs 10) ;;
	restart) stop && start ;;
	esac
	bench --round $round --rate "${case%:*}" --write-rate "$WRITE_RATE" --duration "$DURATION" "${flags[@]}" |
		jq -c --arg case "$case" '{$case, reads_per_s, read_p50_ms, first_2s_read_p99_ms, worst_2s_read_p99_ms, ack_p99_ms,
			refused_reads, refused_writes: (.refused - .refused_reads), wrong_answers, server_cpu_s: (.server_cpu_s | round)}'
done
