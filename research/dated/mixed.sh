#!/usr/bin/env bash
# Times 100 plain writes a second beside a heavy load on the same shard.
#
#   PROGRAM=... mixed.sh plain|kept RATE      the first word is the kind of the heavy load
set -euo pipefail
: "${PROGRAM:?}" "${PORT:=7400}" "${SERVER_CORES:=0,1}" "${LOAD_CORES:=2,3}"
work=$(mktemp -d)
taskset -c "$SERVER_CORES" "$PROGRAM" dev --dir "$work/c" --port "$PORT" --nodes 3 --shards 1 --max-shards 1 --no-merges --shard-numbers 8 \
	--slots 4096 --cores 1 --memory 2GiB >"$work/out" 2>&1 &
dev=$!
trap '{ kill $dev; wait $dev; } 2>/dev/null; rm -rf "$work"' EXIT
until grep -q '^ready' "$work/out"; do kill -0 $dev; sleep 0.2; done
sr() { taskset -c "$LOAD_CORES" "$PROGRAM" --config "$work/c/client.json" --json "$@"; }
[ "$1" = plain ] || sr keep-history k/ >/dev/null
load() {
	sr bench --keys text --prefix "$1" --load append --records 100 --rate "$2" --read-rate 0 --duration 14s | tail -1 |
		jq -c --arg prefix "$1" '{$prefix, sealed_per_s, ack_p50_ms, ack_p99_ms, refused, wrong_answers}'
}
load k/ "$2" &
load p/ 100
wait $!
