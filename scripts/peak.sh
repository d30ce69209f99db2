#!/usr/bin/env bash
# Finds the highest rate of writes that keeps every service limit. It runs bench.sh on
# one preload, at rates a fifth apart from FROM up, until MISSES in a row break a limit.
#
#   SERVER_CORES=0-5 LOAD_CORES=6-11 FROM=40000 scripts/peak.sh six-core [bench flags]
#
# It takes the shapes and variables of bench.sh, such as PROGRAM for another build. Each
# rate gets a line of JSON, and the last line sums up. REPORTS names a file for the whole reports.
set -euo pipefail
: "${FROM:=20000}" "${STEP_PERCENT:=20}" "${MISSES:=2}" "${DURATION:=24s}"
: "${RATES:=$(jq -n "range(30) | $FROM * pow(1 + $STEP_PERCENT / 100; .) | round")}"
export RATES MISSES DURATION

"$(dirname "$0")/bench.sh" "${@:-six-core}" | tee "${REPORTS:-/dev/null}" | jq -nc --unbuffered '
	def brief: {
		offered_per_s, sealed_per_s, cores_busy_percent, sealed_per_cpu_s,
		ack_p99_ms, read_p99_ms, old_read_p99_ms, range_p99_ms, broken_limits
	};
	def summary: (map(.broken_limits == []) | rindex(true)) as $best | {
		peak: (if $best then .[$best] else null end),
		broke_first: .[($best // -1) + 1].broken_limits[0]
	};
	foreach ((inputs | select(has("started_at")) | brief), null) as $run
		([]; . + [$run // empty]; $run // summary)'
