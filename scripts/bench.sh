#!/usr/bin/env bash
# Builds Shardroot as a release is built, starts a cluster on this machine, runs one
# benchmark on it and stops it. The last line of output is the report, in JSON.
#
#   scripts/bench.sh registry [bench flags]     8,192 shards on 6 nodes
#   scripts/bench.sh hot-shard [bench flags]    one full-size shard on 3 nodes
#
# The variables below change the cluster and the load. With several RATES, each
# is run in turn on one preload. The registry load needs up to 50 GB of disk.
set -euo pipefail
cd "$(dirname "$0")/.."
load=${1:-registry}
shift || true

case $load in
hot-shard) : "${MAX_SHARDS:=1}" "${SHARDS:=1}" "${SLOTS:=4096}" "${NODES:=3}" "${RECORDS:=366000}" "${PAGE_RECORDS:=128}" "${RATES:=50000}" "${DURATION:=30s}" ;;
*) : "${SHARDS:=8192}" "${SLOTS:=512}" "${NODES:=6}" "${RECORDS:=20000000}" "${RATES:=50000}" "${DURATION:=2m}" ;;
esac
# Pages are about 70% full, so this gives the median shard at least 200 slots.
: "${PAGE_RECORDS:=$((RECORDS / SHARDS / 150 > 2 ? RECORDS / SHARDS / 150 : 2))}"
: "${SEALERS:=5}" "${PORT:=7400}" "${SEED:=$((RANDOM * 32768 + RANDOM))}" "${MAX_SHARDS:=0}" "${DEV_FLAGS:=}"

work=$(mktemp -d)
dev=
stop() {
	[ -z "$dev" ] || { kill "$dev" 2>/dev/null && wait "$dev"; } || true
	rm -rf "$work"
}
trap stop EXIT
CGO_ENABLED=0 go build -o "$work/shardroot" ./cmd/shardroot

# shellcheck disable=SC2086 # DEV_FLAGS holds several words.
"$work/shardroot" dev --dir "$work/cluster" --port "$PORT" --shards "$SHARDS" --slots "$SLOTS" \
	--page-records "$PAGE_RECORDS" --nodes "$NODES" --sealers "$SEALERS" --max-shards "$MAX_SHARDS" $DEV_FLAGS >"$work/dev.out" &
dev=$!
until grep -qs '^ready' "$work/dev.out"; do
	kill -0 "$dev"
	sleep 0.2
done
echo "ready after $SECONDS s" >&2

bench() {
	"$work/shardroot" bench --config "$work/cluster/client.json" --json --load "$load" --records "$RECORDS" --seed "$SEED" "$@"
}
bench "$@" --duration 0 >/dev/null
echo "preloaded after $SECONDS s" >&2
round=0
for rate in $RATES; do
	bench --rate "$rate" --duration "$DURATION" --round $((++round)) "$@"
done
