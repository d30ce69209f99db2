#!/usr/bin/env bash
# Offers a registry on two cores three times a load that it carries, and then that load again. It prints a line for each 5 s,
# and last the sealed rate in the second half of the overload (journal/overload-with-reads.md).
#
#   scripts/overload.sh PROGRAM
#
# The lines after the overload leave out the second publisher, whose backlog is still sealed and read for up to 10 s.
# It takes the first four cores that it may use, and about a minute. BASE and BURST are the writes a second of the two publishers.
set -uo pipefail
program=$1
: "${PORT:=21000}" "${BASE:=14000}" "${BURST:=28000}" "${RECORDS:=500000}" "${BURST_SECONDS:=20}"
mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
work=$(mktemp -d) pids=()
trap '{ kill "${pids[@]}"; wait; } 2>/dev/null; rm -rf "$work"' EXIT
taskset -c "${cores[0]},${cores[1]}" "$program" dev --dir "$work/c" --port "$PORT" --nodes 8 --cores 1 --memory 1GiB \
	--shards 16 --max-shards 16 --shard-numbers 17 --slots 4096 --page-records 160 >"$work/out" 2>&1 &
pids+=($!)
until grep -qs '^ready' "$work/out"; do
	kill -0 "${pids[0]}" || exit 2
	sleep 0.2
done
bench=(taskset -c "${cores[2]},${cores[3]}" "$program" --config "$work/c/client.json" --json bench --verify 0.01 --sorted)
"${bench[@]}" --seed 1 --records "$RECORDS" --value-bytes 20 --duration 0 >/dev/null || exit 2
for seed in 2 3; do "${bench[@]}" --seed $seed --records 100000 --duration 0 >/dev/null || exit 2; done
start=$((EPOCHSECONDS + 4)) run=(--records 100000 --round 1 --interval 5s)
"${bench[@]}" "${run[@]}" --seed 2 --rate "$BASE" --start-at $start --duration $((BURST_SECONDS + 25))s >"$work/base" 2>/dev/null &
pids+=($!)
"${bench[@]}" "${run[@]}" --seed 3 --rate "$BURST" --start-at $((start + 10)) --duration "${BURST_SECONDS}s" >"$work/burst" 2>/dev/null &
pids+=($!)
sleep $((start + BURST_SECONDS + 26 - EPOCHSECONDS))
echo "shards that were given caches: $(cat "$work"/c/logs/* | grep 'caching a hot shard' | grep -o 'shard=[0-9]*' | sort -u | wc -l)"
jq -nr --slurpfile a "$work/base" --slurpfile b "$work/burst" --argjson n $((BURST_SECONDS / 5)) '
	[range($n + 5) as $i | $a[$i] as $x | (if $i >= 2 and $i < $n + 2 then $b[$i - 2] else null end) as $y
		| $x + {sealed: ($x.sealed_per_s + $y.sealed_per_s // 0 | round), answered: ($x.reads_per_s + $y.reads_per_s // 0 | round)}]
	| (.[] | "sealed \(.sealed), read \(.answered); of the first publisher, \(.late_acks_percent)% late writes, \(.late_reads_percent)% late or failed reads, \(.slow_reads_percent)% slow, \(.refused_reads) failed"),
		"\(.[2 + $n / 2:2 + $n] | map(.sealed) | add / length | round) sealed a second in the overload"'
