#!/usr/bin/env bash
# Turns one full shard hot among nodes of one core each, beside a steady load on all shards. It prints a line of JSON for each case.
#
#   scripts/turning-hot.sh PROGRAM CASE...
#
# A CASE is a number of reads a second. It may end in :zipf, in :epochs (ten of them), in :crowd (200 clients), in :split (its keys lie in four shards), or in
# :kill, :slow, :primary or :starved. Half-way through, those kill a cache, stop one for 80 ms in every 100, kill the shard's primary, or stop that for 45 ms in every 50.
# Each case has shards of its own. With STALLING_PART, one in so many of the other nodes is stopped for 45% of the time, for up to 60 ms at once.
# LOADER is the program that sends the loads, by default the same. The nodes have NODE_CORES from FIRST_CORE on, and the
# sealers and the loads the next LOAD_CORES. With MEMBER_PERCENT, which is under 33, the hot shard's members have the first core to themselves,
# and each runs only for that share of every 20 ms, as if other shards took the rest. PARTS processes with CLIENTS each send the hot load. LOGS names a file in which to keep the logs. It needs Linux, curl and jq.
set -euo pipefail
program=$(realpath "$1")
shift
: "${PORT:=7400}" "${NODES:=12}" "${FIRST_CORE:=0}" "${LOAD_CORES:=12}" "${SHARDS:=48}" "${RECORDS:=200000}" "${RATE:=10000}"
: "${HOT_RECORDS:=366000}" "${DURATION_S:=16}" "${NODE_CORES:=$NODES}" "${MEMORY:=2GiB}" "${STEP_MS:=250}" "${CLIENTS:=1}" "${PARTS:=1}"
last_core=$((FIRST_CORE + NODE_CORES + LOAD_CORES - 1))
load_cores=$((FIRST_CORE + NODE_CORES))-$last_core work=$(mktemp -d) nodes=() hindrances=()
stop() {
	[ ${#hindrances[@]} = 0 ] || kill "${hindrances[@]}"
	kill -CONT "${nodes[@]}" 2>/dev/null || true
	kill "$dev" && { wait "$dev" || true; }
	[ -z "${LOGS:-}" ] || find "$work/c" -maxdepth 2 -name '*log' -type f -exec cat {} + >"$LOGS"
	rm -rf "$work"
}
trap stop EXIT

prefix() { printf %02x808080 $((37 * round % 256)); }
# The shards are even, but for three more within the keys of each case that is to be split.
round=0 shards=$SHARDS
for i in $(seq 0 $((64 * SHARDS - 1))); do printf '%04x\n' $((1024 * i / SHARDS)); done >"$work/sample"
for case in "$@"; do
	round=$((round + 1))
	[ "${case#*:}" = split ] || continue
	shards=$((shards + 3))
	for i in $(seq 0 191); do printf '%s%02x\n' "$(prefix)" $((4 * i / 3)); done >>"$work/sample"
done

# shellcheck disable=SC2086 # DEV_FLAGS holds several words.
taskset -c "$FIRST_CORE-$last_core" "$program" dev --dir "$work/c" --port "$PORT" --nodes "$NODES" --cores 1 --memory "$MEMORY" \
	--hex --sample "$work/sample" --shards "$shards" --max-shards "$shards" --shard-numbers $((shards + 1)) --slots 4096 --page-records 160 --no-merges ${DEV_FLAGS:-} >"$work/out" &
dev=$!
until grep -qs '^ready' "$work/out"; do
	kill -0 $dev
	sleep 0.2
done
await_jobs() { for job in $(jobs -p); do [[ " $dev ${hindrances[*]} " == *" $job "* ]] || wait "$job"; done; }
pids() { jq -r ".[] | select(.role == \"$1\") | .pid" "$work/c/processes.json"; }
mapfile -t nodes < <(pids node)
for i in "${!nodes[@]}"; do taskset -apc $((FIRST_CORE + i % NODE_CORES)) "${nodes[i]}" >/dev/null; done
for pid in $(pids sealer); do taskset -apc "$load_cores" "$pid" >/dev/null; done

bench=(taskset -c "$load_cores" "${LOADER:-$program}" bench --config "$work/c/client.json" --json --verify 0.01)
steady=("${bench[@]}" --seed 1 --records "$RECORDS" --sorted --batched)
hot() {
	local part parts=()
	for part in $(seq "$PARTS"); do
		"${bench[@]}" --load hot-shard --records "$HOT_RECORDS" --hex --prefix "$(prefix)" --seed $((round + 1)) --part "$part/$PARTS" "$@" >"$work/hot-$round-$part" &
		parts+=($!)
	done
	wait "${parts[@]}"
}
"${steady[@]}" --duration 0 >/dev/null
for round in $(seq $#); do hot --duration 0 & done
await_jobs

node_urls() { curl -s "http://127.0.0.1:$PORT/v1/map" | jq -r '.nodes[].url // empty'; }
mapfile -t urls < <(node_urls)
# These print the route of the shard that has turned hot last, and the sum of some metric over the nodes.
route() { for url in "${urls[@]}"; do curl -sf "$url/v1/map" && break; done | jq --arg key "$(prefix)80" '[.routes[] | select(.lo_hex <= $key)] | last'; }
total() { for url in "${urls[@]}"; do curl -s "$url/metrics" || true; done | awk -v name="shardroot_$1" '$1 == name { sum += $2 } END { printf "%d", sum }'; }
trouble() {
	sleep $((DURATION_S / 2 + begin - $(date +%s)))
	local victim
	victim=${nodes[$(route | jq --arg how "$1" 'if $how == "primary" or $how == "starved" then .primary else .mirrors[1] end - 1')]}
	case $1 in
	kill | primary) kill -9 "$victim" ;;
	slow) for _ in $(seq $((DURATION_S * 4))); do kill -STOP "$victim" && sleep 0.08 && kill -CONT "$victim" && sleep 0.02; done ;;
	starved) for _ in $(seq $((DURATION_S * 9))); do kill -STOP "$victim" && sleep 0.044 && kill -CONT "$victim" && sleep 0.004; done ;;
	esac
}
# stall keeps stopping a process, until it is ended.
stall() {
	local pause
	trap 'kill -CONT "$1" 2>/dev/null; exit' TERM
	exec 3<> <(:)
	while true; do
		printf -v pause 0.%03d $((1 + RANDOM % 72))
		read -rt "$pause" -u 3 || kill -STOP "$1" 2>/dev/null || true
		printf -v pause 0.%03d $((1 + RANDOM % 60))
		read -rt "$pause" -u 3 || kill -CONT "$1" 2>/dev/null || true
	done
}
# throttle runs the members in turns, until it is ended.
throttle() {
	local members=() i run rest
	for i in $(route | jq '.members[] - 1'); do members+=("${nodes[i]}"); done
	for i in "${!nodes[@]}"; do taskset -apc "$((FIRST_CORE + 1))-$((FIRST_CORE + NODE_CORES - 1))" "${nodes[i]}" >/dev/null; done
	for i in "${members[@]}" $BASHPID; do taskset -apc "$FIRST_CORE" "$i" >/dev/null; done
	printf -v run 0.%04d $((2 * MEMBER_PERCENT))
	printf -v rest 0.%04d $((200 - 6 * MEMBER_PERCENT))
	trap 'kill -CONT "${members[@]}" 2>/dev/null; exit' TERM
	sleep $((begin - 1 - $(date +%s)))
	exec 3<> <(:)
	while true; do
		for i in "${members[@]}"; do
			kill -CONT "$i" 2>/dev/null || true
			read -rt "$run" -u 3 || kill -STOP "$i" 2>/dev/null || true
		done
		read -rt "$rest" -u 3 || true
	done
}

round=0
for case in "$@"; do
	round=$((round + 1)) flags=(--publishers "$CLIENTS") supplied=$(total cache_supplied_bytes_total) fetched=$(total cache_fetched_bytes_total)
	begin=$(($(date +%s) + 8))
	case ${case#*:} in
	zipf) flags+=(--zipf) ;;
	epochs) flags+=(--epochs 10) ;;
	crowd) flags=(--publishers $((200 / PARTS))) ;;
	kill | slow | primary | starved) trouble "${case#*:}" & ;;
	esac
	if [ -n "${MEMBER_PERCENT:-}" ]; then
		throttle &
		hindrances+=($!)
	fi
	if [ -n "${STALLING_PART:-}" ]; then
		for i in $(route | jq --argjson nodes "$NODES" '[range($nodes) + 1] - .members | .[] - 1' | shuf -n $((NODES / STALLING_PART)) --random-source "$program"); do
			stall "${nodes[i]}" &
			hindrances+=($!)
		done
	fi
	"${steady[@]}" --round $round --rate "$RATE" --start-at $((begin - 2)) --duration $((DURATION_S + 2))s --interval 2s >"$work/steady" &
	hot --round 1 --rate "${case%:*}" --start-at $begin --duration "${DURATION_S}s" --interval "${STEP_MS}ms" "${flags[@]}"
	caches=$(route | jq '.mirrors | length')
	await_jobs
	[ ${#hindrances[@]} = 0 ] || { kill "${hindrances[@]}" && wait "${hindrances[@]}"; } || true
	hindrances=()
	for part in "$work/hot-$round"-*; do jq -cs . "$part"; done | jq -cs --arg case "$case" --slurpfile steady "$work/steady" --argjson caches "$caches" --argjson step "$STEP_MS" --argjson steps $((1000 * DURATION_S / STEP_MS)) \
		--argjson supplied $(($(total cache_supplied_bytes_total) - supplied)) --argjson fetched $(($(total cache_fetched_bytes_total) - fetched)) '
		(map(.[:-1][:$steps]) | transpose) as $all | map(last) as $ends |
		($all | map(map(if .reads_per_s == 0 then 100 else .late_reads_percent end) | add / length)) as $late |
		{$case, $caches, within_after_ms: (([range($steps) | select($late[.:. + 1000 / $step] | max <= 1)][0] // $steps) * $step),
			late_after_4s_percent: ($late[4000 / $step:] | add / length),
			first_thousands: ($all[:2000 / $step] | map(map(.reads_per_s) | add / 1000 | round) | join(" ")),
			late_percent: ($late | map(round) | join(" "))} +
		($ends | {worst_2s_read_p99_ms: map(.worst_2s_read_p99_ms) | max, refused: map(.refused) | add, refused_reads: map(.refused_reads) | add, ack_p99_ms: map(.ack_p99_ms) | max,
			own_late_percent: map(.own_late_percent) | max, server_cpu_s: .[0].server_cpu_s, wrong_answers: (map(.wrong_answers) + [$steady[-1].wrong_answers] | add)}) +
		{others: ($steady[:-1] | {late_acks_percent: map(.late_acks_percent) | max, late_reads_percent: map(.late_reads_percent) | max}),
			supplied_mb: ($supplied / 1e6), fetched_mb: ($fetched / 1e6)} | (.. | numbers) |= (. * 10 | round / 10)'
done
