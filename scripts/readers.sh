#!/usr/bin/env bash
# Starts a cluster on this machine, and times what readers do. It prints lines of JSON.
#
#   scripts/readers.sh keys    2,000 keys against one root, a tenth of them absent, in Go and TypeScript
#   scripts/readers.sh watch   how far a watch of all keys lags behind RATE writes a second
#   scripts/readers.sh replay  how many changes a second TypeScript follows through four epochs of that load
#
# It needs jq, and for keys and replay `npm run build` in js/. PROGRAM is the program to measure, by default
# this checkout's, and LOADER the one that writes. DEV_FLAGS go to `shardroot dev`.
set -euo pipefail
scripts=$(dirname "$0")
: "${SHARDS:=128}" "${SLOTS:=1024}" "${NODES:=6}" "${RECORDS:=1000000}" "${RATE:=50000}" "${DURATION:=30s}"
work=$(mktemp -d) seed=$((RANDOM * 32768 + RANDOM)) started=()
stop() {
	for pid in "${started[@]}"; do { kill "$pid" && wait "$pid"; } 2>/dev/null || true; done
	rm -rf "$work"
}
trap stop EXIT
if [ -z "${PROGRAM:-}" ]; then
	PROGRAM=$work/shardroot
	CGO_ENABLED=0 go build -C "$scripts/.." -o "$PROGRAM" ./cmd/shardroot
fi
export SHARDROOT_CONFIG=$work/cluster/client.json

# shellcheck disable=SC2086 # DEV_FLAGS holds several words.
"$PROGRAM" dev --dir "$work/cluster" --port "${PORT:-0}" --nodes "$NODES" --shards "$SHARDS" --slots "$SLOTS" ${DEV_FLAGS:-} >"$work/dev.out" &
started+=($!)
until grep -qs '^ready' "$work/dev.out"; do
	kill -0 $!
	sleep 0.2
done
bench() { "${LOADER:-$PROGRAM}" bench --seed "$seed" --records "$RECORDS" --json "$@"; }
bench --duration 0 >/dev/null

# Each run has new keys and a new process, which must first fetch a root.
sample() {
	shuf -n 1800 "$work/all"
	head -c 6400 /dev/urandom | od -An -v -tx1 -w32 | tr -d ' '
}

keys() {
	"$PROGRAM" range '' '' --keys-only --hex | sed '$d' >"$work/all"
	for _ in 1 2 3 4 5; do
		sample >"$work/keys"
		began=$EPOCHREALTIME
		"$PROGRAM" get --hex --json --keys-from "$work/keys" >"$work/answers"
		jq -sc "{client: \"go\", seconds: ($EPOCHREALTIME - $began), present: map(select(.present)) | length, proof_bytes: map(.proof_bytes) | add}" "$work/answers"
		sample >"$work/keys"
		node "$scripts/../js/scripts/many.js" "$SHARDROOT_CONFIG" "$work/keys" | jq -c '{client: "typescript"} + .'
	done
}

# The lag is from an epoch's seal to the last line of its changes.
watch() {
	: >"$work/epochs"
	"$PROGRAM" watch --prefix '' --json > >(grep --line-buffered -E '^\{"event":"(start|epoch)"' |
		jq -c --unbuffered '.lag_s = now - (.time | capture("(?<s>[^.Z]*)(?<f>[.0-9]*)") | (.s + "Z" | fromdate) + ("0" + .f | tonumber))' >"$work/epochs") &
	started+=($!)
	watcher=$!
	until [ -s "$work/epochs" ]; do
		kill -0 "$watcher"
		sleep 0.2
	done
	cpu() { awk -v tick="$(getconf CLK_TCK)" '{ print ($14 + $15) / tick }' "/proc/$watcher/stat"; }
	before=$(cpu)
	bench --round 1 --rate "$RATE" --read-rate 1 --duration "$DURATION" >"$work/report" || true
	written=$("$PROGRAM" root --json | jq .epoch)
	sleep 3
	jq -c '{sealed_per_s, ack_p99_ms, wrong_answers, server_cpu_s}' "$work/report"
	jq -sc "map(select(.changes > 0)) as \$busy | {epochs: (\$busy | length), epochs_behind: ([0, $written - last.epoch] | max),
		changes: (\$busy | map(.changes) | add), median_lag_s: (\$busy | map(.lag_s) | sort | .[length / 2 | floor]),
		worst_lag_s: (\$busy | map(.lag_s) | max), watcher_cpu_s: ($(cpu) - $before)}" "$work/epochs"
}

replay() {
	first=$(($("$PROGRAM" root --json | jq .epoch) + 2))
	bench --round 1 --rate "$RATE" --read-rate 1 --duration 14s | jq -c '{sealed_per_s}'
	node "$scripts/../js/scripts/watch.js" "$SHARDROOT_CONFIG" "$first" $((first + 4))
}

case ${1:-} in
keys | watch | replay) "$1" ;;
*) echo "usage: $0 (keys | watch | replay)" >&2 && exit 2 ;;
esac
