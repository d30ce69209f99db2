#!/usr/bin/env bash
# Ages a registry with archives by many short epochs, and shows whether memory or the time to restart grows. It needs Linux and jq.
#
#   scripts/aging.sh
#
# Writes overwrite a fixed set of keys, so only the past grows. At every STEP epochs it prints each process's live heap and
# anonymous memory in MB, and then restarts the last node and archive. The others run throughout.
set -euo pipefail
cd "$(dirname "$0")/.."
: "${EPOCHS:=200000}" "${STEP:=20000}" "${INTERVAL:=8ms}" "${PORT:=7400}" "${MEMORY:=256MiB}"
work=$(mktemp -d)
export SHARDROOT_CONFIG=$work/c/client.json
declare -A pids
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT

# No released program takes such short epochs.
spec=internal/app/registry/spec.go
sed 's/minEpochInterval = 100/minEpochInterval = 1/' $spec >"$work/spec.go"
echo "{\"Replace\":{\"$PWD/$spec\":\"$work/spec.go\"}}" >"$work/overlay.json"
program=$work/shardroot
CGO_ENABLED=0 go build -overlay "$work/overlay.json" -o "$program" ./cmd/shardroot
"$program" dev --dir "$work/c" --port "$PORT" --pprof-port $((PORT + 50)) --nodes 3 --sealers 1 --archives 2 --shards 4 --max-shards 4 \
	--epoch-interval "$INTERVAL" --memory "$MEMORY" >"$work/out" 2>&1 &
until grep -qs '^ready' "$work/out"; do
	kill -0 $! || { cat "$work/out" && exit 1; }
	sleep 0.2
done
field() { jq -r --arg name "$1" ".[] | select(.name == \$name) | $2" "$work/c/processes.json"; }
names=$(jq -r '.[].name' "$work/c/processes.json")
for name in $names; do pids[$name]=$(field "$name" .pid); done

while sleep 0.05; do
	for _ in 1 2 3 4 5; do printf '{"key_hex":"%04x","value":"%0200d"}\n' $((RANDOM % 4096 * 16)) $RANDOM; done
done | "$program" import - >/dev/null &

memory() {
	local port
	port=$(field "$1" '.command | .[index("--pprof-port") + 1]')
	curl -s "http://127.0.0.1:$port/debug/pprof/heap?gc=1&debug=1" | awk '$2 == "HeapAlloc" { printf "%.1f", $4 / 1e6 }'
	awk '$1 == "RssAnon:" { printf "/%.0f", $2 / 1e3 }' "/proc/${pids[$1]}/status"
}

restart() {
	local command began
	mapfile -t command < <(field "$1" '.command[]')
	kill -9 "${pids[$1]}"
	wait "${pids[$1]}" 2>/dev/null || sleep 0.2
	began=$(date +%s%3N)
	"${command[@]}" >>"$(field "$1" .log)" 2>&1 &
	pids[$1]=$!
	url=$(field "$1" .url)
	until curl -sf "$url/readyz" >/dev/null; do sleep 0.02; done
	printf ', %s restarts in %d ms' "$1" $(($(date +%s%3N) - began))
}

for ((age = STEP; age <= EPOCHS; age += STEP)); do
	until [ "$("$program" root --json | jq .epoch)" -ge $age ]; do sleep 2; done
	printf 'epoch %d:' $age
	for name in $names; do printf ' %s %s' "$name" "$(memory "$name")"; done
	restart archive-2
	restart node-3
	echo
done
"$program" archives
for epoch in 1000 $((EPOCHS / 2)) $((EPOCHS - 1000)); do "$program" audit --full --epoch $epoch; done
