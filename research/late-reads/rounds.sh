#!/usr/bin/env bash
# Runs six rounds each of the crowd and dense shapes, side by side on 32 cores, in about five minutes. The program is one that
# overlay.py has changed. FOLDER gets a report for each shape: a line for each round, and then the stalls.
#
#   research/late-reads/rounds.sh PROGRAM FOLDER
#
# A round's line has the p99 in ms of reads, old reads, ranges and acknowledgements, how busy the cores were, the refusals, and the wrong answers.
set -u
export PROGRAM=$1 KEY_CORES=0-31
out=$2 here=$(dirname "$0") steps=$(mktemp -d -p /dev/shm)
mkdir -p "$out"
"$here/blocked.py" "$steps"/{crowd,dense} &
watcher=$!
trap 'kill $watcher; rm -r "$steps"' EXIT

# rounds SHAPE RATE
rounds() {
	STEPS=$steps/$1 RATES="$2 $2 $2 $2 $2 $2" "$here/../../scripts/bench.sh" "$1" 2>"$out/$1.log" | jq --unbuffered -r 'select(.started_at) | [
		.read_p99_ms, .old_read_p99_ms, .range_p99_ms, .ack_p99_ms, .cores_busy_percent, .refused, .wrong_answers] | map(round) | join(" ")' >"$out/$1"
	"$here/stalls.py" "$steps/$1" 10 >>"$out/$1" 2>&1
}
RECORDS=8784000 DURATION=30s SERVER_CORES=16-20 LOAD_CORES=21-22 PORT=7600 rounds dense 12000 &
dense=$!
# The preload would keep the disk from the crowd.
until grep -qs preloaded "$out/dense.log"; do kill -0 $dense && sleep 1 || exit; done
KEY_CORES=0-15 NODES=3 SHARDS=128 PAGE_RECORDS=48 RECORDS=1000000 DURATION=25s SERVER_CORES=0-6 LOAD_CORES=7-15 PORT=7500 rounds crowd 20000
wait $dense
