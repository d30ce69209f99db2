#!/usr/bin/env bash
# Prints, every second or so, a line of JSON for each running node of this Linux machine
# whose folder is named: what it has read and written, and the memory and disk that it holds.
#
#   scripts/watch.sh NODE_FOLDER...
#
# With LIMIT_BYTES, a node's files are dropped from the kernel's cache whenever that
# and the node together hold more. Unlike a control group, this needs no privileges.
set -uo pipefail

sample() {
	local pid cached resident files
	pid=$(pgrep -o -f -- " node --dir $1( |\$)") || return
	# Files come and go meanwhile, so complaints about them mean nothing.
	files=$(find "$1/data" -type f -print0 2>/dev/null | xargs -0r fincore --bytes --noheadings --raw --output RES,FILE 2>/dev/null)
	cached=$(awk '{ sum += $1 } END { printf "%.0f", sum }' <<<"$files")
	resident=$(awk '/^VmRSS/ { printf "%.0f", $2 * 1024 }' "/proc/$pid/status") || return
	awk -v node="$1" -v time="$EPOCHREALTIME" -v resident="${resident:=0}" -v cached="$cached" \
		-v disk="$(du -sB1 "$1/data" 2>/dev/null | cut -f1)" -v wal="$(du -sB1 "$1/data/wal" 2>/dev/null | cut -f1)" '
		{ io[$1] = $2 }
		END {
			printf "{\"node\":\"%s\",\"time\":%.1f,\"read_bytes\":%.0f,\"written_bytes\":%.0f,", node, time, io["read_bytes:"], io["write_bytes:"]
			printf "\"resident_bytes\":%.0f,\"file_cache_bytes\":%.0f,\"disk_bytes\":%.0f,\"wal_bytes\":%.0f}\n", resident, cached, disk, wal
		}' "/proc/$pid/io"
	if [ -n "${LIMIT_BYTES:-}" ] && ((resident + cached > LIMIT_BYTES)); then
		sed -n 's/^[1-9][0-9]* //p' <<<"$files" | xargs -r -I{} dd if={} iflag=nocache count=0 status=none 2>/dev/null
	fi
}

while sleep 1; do
	for folder; do sample "$folder"; done
done
