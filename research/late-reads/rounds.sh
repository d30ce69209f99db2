#!/usr/bin/env bash
# Runs rounds of the crowd and dense shapes side by side on 32 cores, beside a third cluster that keeps the disk busy.
# The program is one that overlay.py has changed. FOLDER gets a report for each shape, with its stalls.
#
#   research/late-reads/rounds.sh PROGRAM FOLDER
set -u
export PROGRAM=$1 KEY_CORES=0-31 DURATION=${DURATION:-25s}
out=$2 here=$(dirname "$0") steps=$(mktemp -d -p /dev/shm)
mkdir -p "$out"
"$here/blocked.py" "$steps"/{crowd,dense} &
watcher=$!
trap 'kill $watcher; rm -r "$steps"' EXIT

rounds() {
	STEPS=$steps/$1 "$here/../../scripts/bench.sh" "$1" 2>/dev/null |
		jq -r 'select(.started_at) | [.read_p99_ms, .ack_p99_ms, .cores_busy_percent, .wrong_answers] | map(round) | join("/")' | xargs >"$out/$1"
	"$here/stalls.py" "$steps/$1" 12 >>"$out/$1" 2>&1
}
NODES=3 SHARDS=128 PAGE_RECORDS=48 RECORDS=1000000 RATES=${CROWD:-20000 20000 20000 20000} SERVER_CORES=0-6 LOAD_CORES=7-15 PORT=7500 rounds crowd &
crowd=$!
RECORDS=${DENSE_RECORDS:-8784000} RATES=${DENSE:-12000 12000 12000} SERVER_CORES=16-20 LOAD_CORES=21-22 PORT=7600 rounds dense &
dense=$!
RATES="10000 10000 10000" SERVER_CORES=23-28 LOAD_CORES=29-31 PORT=7700 "$here/../../scripts/bench.sh" large-values >/dev/null 2>&1
wait $crowd $dense
