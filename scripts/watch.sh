#!/usr/bin/env bash
# Prints, every second or so, a line of JSON for each running node of this Linux machine
# whose folder is named: what it has read and written, and the memory and disk that it holds.
#
#   scripts/watch.sh NODE_FOLDER...
#
# With LIMIT_BYTES, a node's files are dropped from the kernel's cache whenever that
# and the node together hold more. Unlike a control group, this needs no privileges.
#
#   scripts/watch.sh --machine FOLDER
#
# That takes a fifth of a core for 5 GB of files. This form costs next to nothing, so it can share a
# server's only core. Every 5 s it prints the machine's counters, the sums of the processes in FOLDER, and some metrics of its first node.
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

# first_node_metrics FOLDER prints the metrics of one node. To ask thirty would be a load of its own.
first_node_metrics() {
	local settings=("$1"/node-*/process.json) url
	url=$(grep -som1 'http://[^"]*' "${settings[0]}") && curl --silent --max-time 2 "$url/metrics"
}

sample_machine() {
	local pid files=() stores=("$1"/node-*/data/pages)
	for pid in $(pgrep -f -- " (node|sealer|archive) --dir $1/"); do files+=("/proc/$pid"/{stat,status,io}); done
	[ ! -r /proc/pressure/cpu ] || files+=(/proc/pressure/{cpu,io})
	first_node_metrics "$1" | awk -v machine="$HOSTNAME:$1" -v time="$EPOCHREALTIME" -v nodes="$(pgrep -cf -- " node --dir $1/node-")" \
		-v free="$(($(stat -fc '%a * %S' "${stores[0]}/" 2>/dev/null) + 0))" '
		$1 == "cpu" { stolen = $9; waiting = $6; interrupts = $7 + $8; busy = $2 + $3 + $4 + interrupts; ticks = busy + stolen + $5 + waiting }
		FILENAME == "/proc/net/dev" && $1 != "lo:" && $10 + 0 > sent { sent = $10 }
		FILENAME == "/proc/diskstats" && $3 !~ /^(loop|ram|dm-)/ && $13 > disk { disk = $13 }
		FILENAME ~ /[0-9]\/stat$/ { used += $14 + $15; kernel += $15 }
		FILENAME ~ /pressure/ && $1 == "some" { stalled[FILENAME] = substr($5, 7) }
		/^shardroot_(served_records|served_replicas|replicas|primaries|proofs_total|batches_total|late_batches_total|repairs_total|disk_sync_seconds_total|disk_syncs_total) / {
			first = first (first ? "," : "") "\"" substr($1, 11) "\":" $2
		}
		{ sum[$1] += $2 }
		END {
			printf "{\"machine\":\"%s\",\"time\":%.1f,\"nodes\":%d,\"ticks\":%.0f,\"busy_ticks\":%.0f,", machine, time, nodes, ticks, busy
			printf "\"stolen_ticks\":%.0f,\"node_ticks\":%.0f,\"resident_bytes\":%.0f,", stolen, used, sum["VmRSS:"] * 1024
			printf "\"node_kernel_ticks\":%.0f,\"interrupt_ticks\":%.0f,\"disk_wait_ticks\":%.0f,\"disk_busy_ms\":%.0f,", kernel, interrupts, waiting, disk
			printf "\"cpu_stall_us\":%.0f,\"disk_stall_us\":%.0f,", stalled["/proc/pressure/cpu"], stalled["/proc/pressure/io"]
			printf "\"read_bytes\":%.0f,\"written_bytes\":%.0f,", sum["read_bytes:"], sum["write_bytes:"]
			printf "\"available_bytes\":%.0f,\"dirty_bytes\":%.0f,", sum["MemAvailable:"] * 1024, sum["Dirty:"] * 1024
			printf "\"sent_bytes\":%.0f,\"free_disk_bytes\":%.0f,\"first_node\":{%s}}\n", sent, free, first
		}' /proc/stat /proc/meminfo /proc/net/dev /proc/diskstats "${files[@]}" - 2>/dev/null
}

if [ "$1" = --machine ]; then
	while sleep 5; do sample_machine "$2"; done
	exit
fi
while sleep 1; do
	for folder; do sample "$folder"; done
done
