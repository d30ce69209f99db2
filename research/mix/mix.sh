#!/usr/bin/env bash
# Runs plain writes, transactions and kept writes together on six nodes whose pages do not fit in memory.
#
#   PROGRAM=shardroot mix.sh RATE...
#
# It prints the share of each kind that was late. It needs Linux, jq, and 4 GB in TMPDIR.
set -euo pipefail
: "${PROGRAM:?}" "${PORT:=7400}" "${SERVER_CORES:=0-2}" "${LOAD_CORES:=3}" "${RECORDS:=5000000}" "${SECS:=20}"
work=$(mktemp -d)
taskset -c "$SERVER_CORES" "$PROGRAM" dev --dir "$work/c" --port "$PORT" --nodes 6 --shards 128 --max-shards 128 --no-merges \
	--shard-numbers 192 --slots 1024 --page-records 80 --cores 1 --memory 320MiB >"$work/out" 2>&1 &
dev=$!
trap 'kill $dev; wait; rm -rf "$work"' EXIT
until grep -qs '^ready' "$work/out"; do kill -0 $dev && sleep 0.2; done
shardroot() { taskset -c "$LOAD_CORES" "$PROGRAM" --config "$work/c/client.json" --json "$@"; }
plain() { shardroot bench --seed 2 --records "$RECORDS" --sorted --value-bytes 8 "$@"; }
transactions() { shardroot bench --seed 3 --records 2000 --load transactions --value-bytes 8 --reads-per-write 0.05 "$@"; }
kept() { shardroot bench --seed 4 --records 2000 --load publishes --keys text --prefix kept/ --value-bytes 8 --reads-per-write 0.05 "$@"; }

shardroot keep-history kept/ >/dev/null
for kind in plain transactions kept; do $kind --duration 0 >/dev/null; done
round=0
for rate; do
	round=$((round + 1)) at=$((EPOCHSECONDS + 5)) loads=()
	for kind in plain:100 transactions:6 kept:2; do
		"${kind%:*}" --rate $((rate * ${kind#*:} / 100)) --round $round --start-at $at --duration "${SECS}s" --verify 0.005 |
			jq -c --arg kind "${kind%:*}" --argjson rate "$rate" '{$rate, $kind, sealed_per_s, late_acks_percent, refused, wrong_answers}' &
		loads+=($!)
	done
	wait "${loads[@]}"
done
