#!/usr/bin/env bash
# Runs all cells of scripts/recovery.sh side by side on a large machine, each on WIDTH cores of its own, and prints their lines.
#
#   cells.sh LOAD=FROM...     FROM is the rate at which the search for that load's peak begins. With MEASURED=1 it is the peak.
#
# Keep TMPDIR in memory unless the disk can take all the cells' compactions at once.
set -euo pipefail
: "${PROGRAM:?names a built shardroot}" "${WIDTH:=3}" "${REPEATS:=1}" "${MEASURED:=}" "${PORT:=10000}"
script=$(dirname "$0")/../../scripts/recovery.sh out=$(mktemp -d)
first=$(awk '/^Cpus_allowed_list/ { print $2 + 0 }' /proc/self/status)
export PROGRAM WIDTH PORT script out first

# each runs the lines of its input, which are a name, the triggers and a load, as places become free.
each() {
	# shellcheck disable=SC2016 # The inner shell expands them.
	xargs -L1 -P $(($(nproc) / WIDTH)) --process-slot-var=slot bash -c '
		core=$((first + slot * WIDTH))
		TRIGGERS=$1 REPEATS=$3 FROM=${4:-2000} PORT=$((PORT + 100 * slot)) taskset -c $core-$((core + WIDTH - 1)) "$script" "$2" >>"$out/$0" 2>&1 || true'
}

peaks=("$@")
if [ -z "$MEASURED" ]; then
	for load; do echo "peak-${load%=*} loss ${load%=*} 0 ${load#*=}"; done | each
	mapfile -t peaks < <(awk '$3 + 0 > 0 && $6 + 0 <= 1 { peak[$1] = $3 } END { for (load in peak) print load "=" peak[load] }' "$out"/peak-*)
	cat "$out"/peak-*
fi
for _ in $(seq "$REPEATS"); do
	for load in "${peaks[@]}"; do printf "cells %s $load 1\n" restart burst pause loss leader; done
done | each
cat "$out/cells"
rm -r "$out"
