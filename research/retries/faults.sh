#!/usr/bin/env bash
# Counts what a client sends through one fault, against what it is offered. LOADER comes from counting.sh.
#
#   PROGRAM=... LOADER=... PORT=7400 research/retries/faults.sh off|third|two-thirds|silent|slow|one-slow|none
#
# The fault lasts from second 8 to second 20 of 40. "off" kills every process and starts it again, "third" and "two-thirds"
# do that to so many nodes, "silent" stops every process, and "slow" lets the nodes run for a twentieth of the time.
# "one-slow" takes about half of the time of the first shard's primary, in stops of 40 ms.
set -euo pipefail
: "${PROGRAM:?}" "${LOADER:?}" "${NODES:=9}" "${SHARDS:=128}" "${WRITES:=500}" "${READS:=1000}"
work=$(mktemp -d) started=()
stop() {
	kill -CONT "${started[@]}" 2>/dev/null || true
	kill -KILL "${started[@]}" 2>/dev/null || true
	wait 2>/dev/null
	rm -rf "$work"
}
trap stop EXIT
"$PROGRAM" dev --dir "$work/c" --port "$PORT" --nodes "$NODES" --shards "$SHARDS" --slots 32 --no-merges --memory 256MiB --cores 1 >"$work/dev" 2>&1 &
started+=($!)
until grep -qs '^ready' "$work/dev"; do kill -0 $!; sleep 0.2; done
mapfile -t -O 1 started < <(jq '.[].pid' "$work/c/processes.json")
bench() { "$LOADER" bench --config "$work/c/client.json" --json --seed 7 --records 20000 --verify 0.05 "$@"; }
bench --duration 0 >/dev/null 2>&1
start=$(($(date +%s) + 3))
bench --round 1 --rate "$WRITES" --read-rate "$READS" --duration 40s --start-at $start --interval 1s >"$work/report" 2>"$work/counts" &
loader=$!
at() { while (($(date +%s) < start + $1)); do sleep 0.02; done; }
nodes='[.[] | select(.role == "node")]'
case $1 in
off | silent) chosen=. ;;
third) chosen="$nodes | .[:length / 3]" ;;
two-thirds) chosen="$nodes | .[:length * 2 / 3]" ;;
one-slow) chosen="[${nodes}[$(curl -s "http://127.0.0.1:$PORT/v1/map" | jq '.routes[0].primary - 1')]]" ;;
*) chosen=$nodes ;;
esac
mapfile -t pids < <(jq "$chosen | .[].pid" "$work/c/processes.json")
at 8
case $1 in
none) ;;
silent) kill -STOP "${pids[@]}" && at 20 && kill -CONT "${pids[@]}" ;;
slow) while (($(date +%s) < start + 20)); do kill -STOP "${pids[@]}" && sleep 0.19 && kill -CONT "${pids[@]}" && sleep 0.005; done ;;
one-slow) while (($(date +%s) < start + 20)); do kill -STOP "${pids[@]}" && sleep 0.04 && kill -CONT "${pids[@]}" && sleep 0.045; done ;;
*)
	kill -KILL "${pids[@]}"
	mapfile -t started < <(printf '%s\n' "${started[@]}" | grep -vxFf <(printf '%s\n' "${pids[@]}"))
	at 20
	while read -r command; do
		eval "exec $command" >/dev/null 2>&1 &
		started+=($!)
	done < <(jq -r "$chosen | .[].command | @sh" "$work/c/processes.json")
	;;
esac
wait $loader || true
[ -z "${KEEP:-}" ] || cp "$work/report" "$work/counts" "$KEEP"
awk -v start=$start -v offered=$((WRITES + READS)) -v fault="$1" '
	$1 == "counted" && $2 > start + 8 && $2 <= start + 40 {
		sent = $3 + $4 + $5
		if ($2 <= start + 20) { during += sent; dials += $4 } else after += sent
		if (sent > worst) worst = sent
	}
	END { printf "%s: during %.2f (dials %.2f), after %.2f, worst second %.2f; ", fault, during / 12 / offered, dials / 12 / offered, after / 20 / offered, worst / offered }' "$work/counts"
tail -1 "$work/report" | jq -c '{refused_reads, refused_writes: (.refused - .refused_reads), unknown_writes, late_reads_percent, late_acks_percent, ack_max_ms, wrong_answers}'
