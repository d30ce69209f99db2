#!/usr/bin/env bash
# Measures what a small node costs, idle and under the registry load, with many real nodes on this Linux machine.
# It needs curl, jq and ss. journal/quiet-nodes.md has results.
#
#   scripts/small-nodes.sh RATE...      a rate of 0 is idle
#
# Each rate gives one line of JSON. Its figures are for one node and one second, and are the mean of the nodes that are no
# keepers, as few are in a large registry. A wake-up is any thread's turn on a core, and sleeps are the turns that it ended itself.
# PROGRAM is a built shardroot. The nodes run on NODE_CORES, and the sealers and the load on OTHER_CORES.
# DURING, if set, is a command that runs beside each measurement, with the nodes' ids in NODE_PIDS and the cluster in WORK.
set -euo pipefail
cd "$(dirname "$0")/.."
all_cores=$(taskset -pc $$ | sed 's/.*: //')
: "${PORT:=7400}" "${NODES:=60}" "${SHARDS:=$((NODES * 8 / 3))}" "${RECORDS:=$((SHARDS * 490))}" "${SETTLE:=40}" "${SPAN:=30}"
: "${NODE_CORES:=$all_cores}" "${OTHER_CORES:=$all_cores}" "${INIT_FLAGS:=}" "${NODE_FLAGS:=}" "${BENCH_FLAGS:=}" "${DURING:=true}"

work=$(mktemp -d)
servers=()
trap 'kill "${servers[@]}" 2>/dev/null; wait; rm -rf "$work"' EXIT
[ -n "${PROGRAM:-}" ] || { PROGRAM=$work/shardroot && CGO_ENABLED=0 go build -o "$PROGRAM" ./cmd/shardroot; }
shardroot() { taskset -c "$OTHER_CORES" "$PROGRAM" --config "$work/reg/client.json" --json "$@"; }
bench() { shardroot bench --seed "$$" --records "$RECORDS" "$@"; }

# A registry has at most one keeper in each failure domain, so six machines have six.
{
	echo host,nodes,sealers
	for i in 1 2 3; do echo "127.2.0.$i,0,1"; done
	for i in 1 2 3 4 5 6; do echo "127.1.0.$i,$((NODES / 6)),0"; done
} >"$work/machines.csv"
# shellcheck disable=SC2086 # The flags are several words.
"$PROGRAM" init --dir "$work/reg" --machines "$work/machines.csv" --port "$PORT" --shards "$SHARDS" --max-shards "$SHARDS" \
	--shard-numbers 1056 --slots 128 --page-records 12 $INIT_FLAGS >/dev/null
declare -A pid_of
for dir in "$work"/reg/machines/*/{sealer,node}-*; do
	machine=${dir%/*} name=${dir##*/}
	# shellcheck disable=SC2086
	case $name in
	sealer-*) taskset -c "$OTHER_CORES" "$PROGRAM" sealer --dir "$dir" --bind "${machine##*/}" --cores 2 --memory 900MiB 2>>"$work/log" & ;;
	*) taskset -c "$NODE_CORES" "$PROGRAM" node --dir "$dir" --bind "${machine##*/}" --cores 1 --memory 200MiB ${NODE_FLAGS//NUMBER/$((PORT + 1000 + ${name#*-}))} 2>>"$work/log" & ;;
	esac
	servers+=($!) pid_of[$name]=$!
done
until shardroot status >"$work/status" 2>/dev/null && jq -e 'all(.nodes[]; .up) and .shards_under_replicated + .shards_without_primary == 0' "$work/status" >/dev/null; do
	((SECONDS < 180)) || { cat "$work/status"; tail "$work/log"; exit 1; } >&2
	sleep 1
done
bench --duration 0 >/dev/null
pids=() urls=() sealers=()
while read -r name url; do pids+=("${pid_of[$name]}") urls+=("$url/metrics"); done < <(
	jq -rs '.[0].keepers as $keepers | .[1].nodes[] | select(.url | IN($keepers[].URL) | not) | "\(.name) \(.url)"' \
		"$work"/reg/machines/127.2.0.1/sealer-*/process.json "$work/status"
)
for name in "${!pid_of[@]}"; do [[ $name != sealer-* ]] || sealers+=("${pid_of[$name]}"); done

# Each of these prints pairs of a name and an amount.
metrics() {
	curl -s "${urls[@]}" | awk '$1 == "shardroot_disk_syncs_total" { print "fsyncs", $2 }
		$1 == "shardroot_batches_total" { print "batches", $2 } $1 == "shardroot_sealed_writes_total" { print "writes", $2 }'
}
kernel() {
	local threads=()
	for pid in "${pids[@]}"; do threads+=(/proc/"$pid"/task/*); done
	cat "${threads[@]/%//status}" 2>/dev/null | awk '/^voluntary_ctxt/ { print "sleeps", $2 }'
	cat "${threads[@]/%//schedstat}" 2>/dev/null | awk '{ printf "cpu_ms %f\nwakeups %s\n", $1 / 1e6, $3 }'
	for pid in "${sealers[@]}"; do cat /proc/"$pid"/task/*/schedstat; done | awk '{ printf "sealers_cpu_ms %f\n", $1 / 1e6 }'
	ss -HtinpO | grep -E "pid=($(IFS='|' && echo "${pids[*]}"))," |
		sed -E 's/^ESTAB +[0-9]+ +[0-9]+ +([^ ]+) +([^ ]+).* segs_out:([0-9]+) .*/segments \3 \1-\2/;t;d'
	echo "seconds $EPOCHREALTIME"
}

round=0
for rate; do
	load='' round=$((round + 1))
	echo '{}' >"$work/report"
	if [ "$rate" != 0 ]; then
		# shellcheck disable=SC2086
		bench --round $round --rate "$rate" --duration $((SETTLE + SPAN + 2))s $BENCH_FLAGS >"$work/report" &
		load=$!
	fi
	sleep "$SETTLE"
	# The metrics cost the nodes something, and so are read outside the kernel's span.
	{ metrics && sleep 1 && kernel; } >"$work/before"
	NODE_PIDS=$(IFS=, && echo "${pids[*]}") WORK=$work bash -c "$DURING" >&2 &
	sleep "$SPAN"
	kernel >"$work/after"
	private=$(for pid in "${pids[@]}"; do cat /proc/"$pid"/status; done | awk '/^RssAnon/ { sum += $2 } END { print sum / 1024 }')
	metrics >>"$work/after"
	wait $! $load
	awk -v nodes=${#pids[@]} -v private="$private" -v rate="$rate" '
		FILENAME ~ /before$/ && $1 == "segments" { before[$3] = $2; next } # The connection may be gone by the end.
		{ gain[$1] += FILENAME ~ /after$/ ? $2 - before[$3] : -$2 }
		END {
			printf "{\"rate\":%s,\"private_mib\":%.1f,\"sealers_cpu_ms\":%.0f", rate, private / nodes, gain["sealers_cpu_ms"] / gain["seconds"]
			for (i = 1; i <= split("cpu_ms wakeups sleeps segments fsyncs batches writes", names); i++)
				printf ",\"%s\":%.2f", names[i], gain[names[i]] / nodes / (gain["seconds"] + (i > 4))
			print "}"
		}' "$work/before" "$work/after" |
		cat - "$work/report" | jq -cs '.[0] + (.[-1] | {sealed_per_s, ack_p99_ms, read_p99_ms, late_acks_percent, late_reads_percent, refused, wrong_answers} | del(..|nulls))'
done
