#!/usr/bin/env bash
# Takes the small shape of machines.sh through its faults on this Linux machine, with a loopback address for each machine.
# A twentieth of the machines fall silent for good, then a tenth of the nodes come and go, and then everything is killed and started.
# It prints the reports of machines.sh. It needs jq, and about 25 MiB for each node.
#
#   PROGRAM=./shardroot NODES=3000 scripts/rehearse.sh
#
# Each node has the share of shards, records and writes that it has among 30,000. A phase takes PHASE seconds. LOGS, if set, keeps the logs.
set -euo pipefail
scripts=$(dirname "$0")
: "${NODES:=400}" "${MACHINES:=20}" "${LOADS:=2}" "${PHASE:=30}" "${BENCH_FLAGS:=}" "${SEALER_FLAGS:=--cores 2 --memory 1GiB}"
: "${SHARDS:=$((NODES * 8192 / 30000))}" "${RATES:=$((NODES * 226800 / 30000))}"
export PROGRAM NODES SHARDS RATES SEED=$$ MAX_SHARDS=$SHARDS SHARD_NUMBERS=$SHARDS RECORDS=$((SHARDS * 490)) SLOTS=${SLOTS:-256} PAGE_RECORDS=12 MEMORY=200MiB
SEALER_HOSTS=$(seq -s " " -f 127.2.0.%g "${SEALERS:-5}")
export DURATION=$((5 * PHASE))s SEALER_HOSTS

work=$(mktemp -d)
declare -A group_of
step() { "$scripts/machines.sh" small "$@"; }
# Each machine is a session, which holds all its processes.
signal() { pkill "-$1" -s "$(for host in "${@:2}"; do echo "${group_of[$host]}"; done | paste -sd,)" || true; }
start() {
	for host; do
		flags=
		[[ $host != 127.2.* ]] || flags=$SEALER_FLAGS
		# shellcheck disable=SC2086 # The flags are several words.
		setsid "$scripts/machines.sh" small serve "$work/reg/machines/$host" --bind "$host" $flags >>"$work/samples" 2>>"$work/log" &
		group_of[$host]=$! && disown
	done
}
end() {
	signal KILL "${!group_of[@]}"
	[ -z "${LOGS:-}" ] || cp "$work"/{log,lines,samples} "$LOGS"
	rm -rf "$work"
}
trap end EXIT
until_phase() { sleep $((began + $1 * PHASE > EPOCHSECONDS ? began + $1 * PHASE - EPOCHSECONDS : 0)); }

mapfile -t hosts < <(seq -f 127.1.0.%g "$MACHINES")
read -ra sealers <<<"$SEALER_HOSTS"
config=$work/reg/client.json
step init "$work/reg" "${hosts[@]}" >/dev/null
start "${sealers[@]}" "${hosts[@]}"
until "$PROGRAM" --config "$config" --json status 2>/dev/null | jq -e '.shards_under_replicated + .shards_without_primary == 0' >/dev/null; do
	((SECONDS < 300)) || { tail "$work/log" >&2 && exit 1; }
	sleep 1
done
echo "{\"up_after_s\":$SECONDS}"
step preload "$config" 1/1 >/dev/null

setsid "$scripts/machines.sh" small observe "$config" >>"$work/lines" &
group_of[observer]=$! && disown
began=$((EPOCHSECONDS + 8)) loads=()
for part in $(seq "$LOADS"); do
	# shellcheck disable=SC2086
	step run "$config" "$part/$LOADS" 2 "$began" $BENCH_FLAGS >"$work/load-$part" 2>>"$work/log" &
	loads+=($!)
done
lost=$((MACHINES / 20))
until_phase 1
signal STOP "${hosts[@]:0:lost}"
until_phase 2
for host in "${hosts[@]:lost}"; do step churn "$work/reg/machines/$host" "$PHASE" $((PHASE / 4)) & done
until_phase 3
sleep 2
signal KILL "${sealers[@]}" "${hosts[@]}"
sleep 3
start "${sealers[@]}" "${hosts[@]:lost}"
wait "${loads[@]}" || true
signal KILL observer
cat "$work"/load-* >>"$work/lines"
step report <"$work/lines"
step faults "none=$began" "loss=$((began + PHASE))" "churn=$((began + 2 * PHASE))" "cut=$((began + 3 * PHASE + 2))" <"$work/lines"
