#!/usr/bin/env bash
# Starts many real nodes at the same moment on this Linux machine, three to each of
# many loopback addresses, puts a load on them, and restarts them all at once.
# It needs curl and jq. journal/runs-v0.1.0/capacity.md has results.
#
#   scripts/crowd.sh MACHINES SHARDS [bench flags]
set -euo pipefail
cd "$(dirname "$0")/.."
: "${PORT:=7400}" "${SLOTS:=64}" "${PATIENCE:=120}"
machines=$1 shards=$2
shift 2

work=$(mktemp -d)
servers=()
stop() {
	kill "${servers[@]}" 2>/dev/null || true
	wait
	servers=()
}
trap 'stop; rm -rf "$work"' EXIT
go build -o "$work/shardroot" ./cmd/shardroot
export PATH="$work:$PATH" SHARDROOT_CONFIG="$work/reg/client.json"

{
	echo host,nodes,sealers
	for i in 1 2 3 4 5; do echo "127.2.0.$i,0,1"; done
	for ((i = 0; i < machines; i++)); do echo "127.1.$((i / 250)).$((i % 250 + 1)),3,0"; done
} >"$work/machines.csv"
shardroot init --dir "$work/reg" --machines "$work/machines.csv" --port "$PORT" --shards "$shards" --slots "$SLOTS" >/dev/null

whole() {
	shardroot status --json 2>/dev/null |
		jq -en 'input | all(.nodes[]; .up) and .shards_under_replicated + .shards_without_primary == 0' >/dev/null 2>&1
}

# start runs every machine, the sealers' last, and waits until every replica is in service.
start() {
	local began=$SECONDS
	for dir in "$work"/reg/machines/*; do
		case $dir in
		*/127.2.*) shardroot serve "$dir" --memory 4GiB --cores 4 2>>"$work/log" & ;;
		*) shardroot serve "$dir" --memory 650MiB --cores 1 2>>"$work/log" & ;;
		esac
		servers+=($!)
	done
	until whole; do
		((SECONDS - began < PATIENCE)) || { shardroot status; exit 1; }
		sleep 1
	done
	echo "$1: every replica in service after $((SECONDS - began)) s; the sealers have sent $(total sealers shardroot_peer_sent_bytes_total 1e6) MB"
}

# total ROLE METRIC UNIT sums a metric over the nodes or the sealers.
total() {
	shardroot status --json | jq -r ".$1[].url + \"/metrics\"" | xargs curl -s |
		awk -v name="$2" -v unit="$3" '$1 == name { sum += $2 } END { printf "%.0f", sum / unit }'
}

start "first start"
shardroot bench "$@"
echo "the nodes hold $(total nodes process_resident_memory_bytes 1e6) MB and $(total nodes shardroot_peer_connections 1) connections"
stop
start restart
echo "$(grep -c 'this sealer leads' "$work/log") elections in all; warnings and errors:"
grep -oE 'level=(WARN|ERROR) msg=("[^"]*"|[^ ]*)' "$work/log" | sort | uniq -c || true
