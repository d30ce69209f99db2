#!/usr/bin/env bash
# Finds the highest rate of writes that keeps every service limit. It runs bench.sh on
# one preload, at rates a fifth apart from FROM up, until MISSES in a row break a limit.
#
#   SERVER_CORES=0-5 LOAD_CORES=6-11 FROM=40000 scripts/peak.sh six-core [bench flags]
#
# It takes the shapes and variables of bench.sh, such as PROGRAM for another build. Each
# rate gets a line of JSON, and the last line sums up. REPORTS names a file for the whole reports.
#
# A large machine can run several clusters side by side. CELLS has the server and load cores of each,
# as in "0-5/6-9 10-15/16-19". The rates are dealt out among them in turn, and the lines come at the end.
set -euo pipefail
: "${FROM:=20000}" "${STEP_PERCENT:=20}" "${MISSES:=2}" "${DURATION:=24s}"
: "${RATES:=$(jq -n "range(30) | $FROM * pow(1 + $STEP_PERCENT / 100; .) | round")}"
export RATES MISSES DURATION

bench=("$(dirname "$0")/bench.sh" "${@:-six-core}")
side_by_side() {
	local cells rates i work pids=() status=0
	read -ra cells <<<"$CELLS"
	work=$(mktemp -d)
	for i in "${!cells[@]}"; do
		rates=$(xargs -n 1 <<<"$RATES" | awk "(NR - 1) % ${#cells[@]} == $i")
		SERVER_CORES=${cells[i]%/*} LOAD_CORES=${cells[i]#*/} PORT=$((${PORT:-7400} + 100 * i)) RATES=$rates "${bench[@]}" >"$work/$i" &
		pids+=($!)
	done
	for i in "${pids[@]}"; do wait "$i" || status=$?; done
	jq -cs 'sort_by(.offered_per_s)[]' "$work"/*
	rm -r "$work"
	return "$status"
}

if [ -n "${CELLS:-}" ]; then side_by_side; else "${bench[@]}"; fi | tee "${REPORTS:-/dev/null}" | jq -nc --unbuffered '
	def brief: {
		offered_per_s, sealed_per_s, cores_busy_percent, sealed_per_cpu_s,
		ack_p99_ms, read_p99_ms, old_read_p99_ms, range_p99_ms, own_delay_p99_ms, wrong_answers, broken_limits
	};
	def summary: (map(.broken_limits == []) | rindex(true)) as $best | {
		peak: (if $best then .[$best] else null end),
		broke_first: .[($best // -1) + 1].broken_limits[0]
	};
	foreach ((inputs | select(has("started_at")) | brief), null) as $run
		([]; . + [$run // empty]; $run // summary)'
