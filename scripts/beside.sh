#!/usr/bin/env bash
# Times a steady load beside some trouble, on six nodes of one core each. It prints a line of JSON,
# whose lists have a figure for each INTERVAL. The trouble begins after 8 s. It needs Linux and jq.
#
#   scripts/beside.sh PROGRAM CASE
#
#   none   nothing happens
#   hot    a full shard gets HOT_RATE reads a second, and so caches
#   lost   a node is killed, and its shards are copied
#   slow   a node is stopped for 80 ms in every 100
#
# The nodes have NODE_CORES from FIRST_CORE on, and the sealers and the loads the next LOAD_CORES.
# Nodes that share a core stand for slower machines. LOGS names a file in which to keep their logs.
set -euo pipefail
program=$(realpath "$1") trouble=$2
: "${PORT:=7400}" "${NODES:=6}" "${FIRST_CORE:=0}" "${LOAD_CORES:=4}" "${SHARDS:=48}" "${SLOTS:=4096}" "${RECORDS:=300000}"
: "${RATE:=30000}" "${HOT_RATE:=50000}" "${HOT_RECORDS:=366000}" "${DURATION_S:=36}" "${INTERVAL:=4s}"
: "${NODE_CORES:=$NODES}"
last_core=$((FIRST_CORE + NODE_CORES + LOAD_CORES - 1))
load_cores=$((FIRST_CORE + NODE_CORES))-$last_core work=$(mktemp -d) started=() nodes=()
stop() {
	for pid in "${started[@]:1}"; do { kill "$pid" && wait "$pid"; } 2>/dev/null || true; done
	kill -CONT "${nodes[@]}" 2>/dev/null || true
	kill "${started[0]}" && { wait "${started[0]}" || true; }
	[ -z "${LOGS:-}" ] || find "$work/c" -maxdepth 2 -name '*log' -type f -exec cat {} + >"$LOGS"
	rm -rf "$work"
}
trap stop EXIT

# shellcheck disable=SC2086 # DEV_FLAGS holds several words.
taskset -c "$FIRST_CORE-$last_core" "$program" dev --dir "$work/c" --port "$PORT" --nodes "$NODES" --cores 1 --memory 3GiB \
	--shards "$SHARDS" --shard-numbers $((SHARDS * 3 / 2)) --slots "$SLOTS" --page-records 160 --no-merges --split-writes 1000000 ${DEV_FLAGS:-} >"$work/out" &
started+=($!)
until grep -qs '^ready' "$work/out"; do
	kill -0 $!
	sleep 0.2
done
pids() { jq -r ".[] | select(.role == \"$1\") | .pid" "$work/c/processes.json"; }
mapfile -t nodes < <(pids node)
for i in "${!nodes[@]}"; do taskset -apc $((FIRST_CORE + i % NODE_CORES)) "${nodes[i]}" >/dev/null; done
for pid in $(pids sealer); do taskset -apc "$load_cores" "$pid" >/dev/null; done

bench=(taskset -c "$load_cores" "$program" bench --config "$work/c/client.json" --json --batched --verify 0.01)
steady=("${bench[@]}" --seed 1 --records "$RECORDS" --sorted)
hot=("${bench[@]}" --seed 2 --records "$HOT_RECORDS" --load hot-shard)
"${steady[@]}" --duration 0 >/dev/null
[ "$trouble" != hot ] || "${hot[@]}" --duration 0 >/dev/null
echo "preloaded after $SECONDS s" >&2

begin=$(($(date +%s) + 3))
echo '{}' >"$work/hot"
case $trouble in
none) true & ;;
hot) "${hot[@]}" --round 1 --rate "$HOT_RATE" --start-at $((begin + 8)) --duration $((DURATION_S - 8))s --interval "$INTERVAL" >"$work/hot" & ;;
lost) { sleep 11 && kill -9 "${nodes[0]}"; } & ;;
slow) { sleep 11 && while kill -STOP "${nodes[0]}" && sleep 0.08 && kill -CONT "${nodes[0]}"; do sleep 0.02; done; } & ;;
*) echo "there is no case $trouble; want none, hot, lost or slow" >&2 && exit 2 ;;
esac
started+=($!)
"${steady[@]}" --round 1 --rate "$RATE" --start-at $begin --duration "${DURATION_S}s" --interval "$INTERVAL" >"$work/steady"
[ "$trouble" = slow ] || wait $!
"$program" status --config "$work/c/client.json" | grep ^shards >&2 || true
jq -cs --arg case "$trouble" --slurpfile hot "$work/hot" '
	def figures: {late_acks_percent: map(.late_acks_percent)[:-1], read_p99_ms: map(.read_p99_ms | round)[:-1]} +
		(last | {ack_max_ms, sealed_per_s, refused, wrong_answers, server_cpu_s} | map_values(round));
	{$case} + figures + if $case == "hot" then {hot: $hot | figures} else {} end | (.. | numbers) |= (. * 10 | round / 10)' "$work/steady"
