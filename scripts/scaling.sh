#!/usr/bin/env bash
# Measures how shards follow the keys and the load, on a cluster on this machine.
# It needs curl, jq and taskset. journal/runs-v0.1.0/scaling.md has results.
#
#   scripts/scaling.sh keys [bench flags]   load one set of keys, then raise the registry load on it through RATES
#   scripts/scaling.sh append               append beside the registry load; STALL=6 pauses the sealers for 6 s
#   scripts/scaling.sh grow                 go from 8 nodes to 16 and back under the registry load
#
# SERVER_CPUS and LOAD_CPUS, as lists for taskset, keep the cluster and the load apart.
set -euo pipefail
cd "$(dirname "$0")/.."
cpus=$(taskset -cp $$ | awk '{print $NF}')
: "${PORT:=7400}" "${DEV_FLAGS:=}" "${SERVER_CPUS:=$cpus}" "${LOAD_CPUS:=$cpus}"

work=$(mktemp -d)
servers=()
stop() {
	kill "${servers[@]}" 2>/dev/null || true
	wait
	rm -rf "$work"
}
trap stop EXIT
CGO_ENABLED=0 go build -o "$work/shardroot" ./cmd/shardroot
export PATH="$work:$PATH" SHARDROOT_CONFIG="$work/cluster/client.json"

start() {
	# shellcheck disable=SC2086 # DEV_FLAGS holds several words.
	taskset -c "$SERVER_CPUS" shardroot dev --dir "$work/cluster" --port "$PORT" --memory 2GiB "$@" $DEV_FLAGS >"$work/dev.out" &
	servers+=($!)
	until grep -qs '^ready' "$work/dev.out"; do
		kill -0 $!
		sleep 0.2
	done
}
say() { echo "$SECONDS s: $* (load average $(cut -d' ' -f1 /proc/loadavg))"; }
bench() { taskset -c "$LOAD_CPUS" shardroot bench "$@"; }
preload() {
	bench --json --duration 0 "$@" >"$work/run"
	say "loaded in $(jq .preload_s "$work/run") s"
}

pids() { jq --arg role "$1" '.[] | select(.name | startswith($role)) | .pid' "$work/cluster/processes.json"; }
stats() { shardroot status --json | jq -r '.nodes[].url + "/v1/stats"' | xargs curl -s; }

# spread prints the records on each node. Learners' copies count for
# their nodes, but do not raise the mean, which is that of three replicas.
spread() {
	say "$(shardroot status --json | jq -r '"\(.shards) shards, \(.spare_shards) spare"');" \
		"$(stats | jq -sr '([.[].replicas[]?] | group_by(.shard) | map(map(.records) | max) | 3 * add) as $all |
			map([.replicas[]?.records] | add // 0) |
			"the fullest node has \(max * length / $all * 100 | round / 100) times the mean: \(.)"')"
}

case ${1:-} in
keys)
	load=(--records "${RECORDS:-5000000}" --seed 1 "${@:2}")
	start --nodes 12
	preload "${load[@]}"
	spread
	sleep 18
	spread
	round=0
	for rate in ${RATES:-30000 40000 50000 60000 80000 100000}; do
		bench --json "${load[@]}" --batched --round $((++round)) --rate "$rate" --duration 16s --interval 4s >"$work/run" || { cat "$work/run" && exit 1; }
		# The run's own rate includes the backlog that is sealed after its end.
		jq -sc --argjson offered "$rate" '(.[1:4] | map(.sealed_per_s) | add / length | round) as $sealed_per_s | last | {$offered, $sealed_per_s,
			sealed_per_cpu_s, ack_p99_ms, read_p99_ms, old_read_p99_ms, range_p99_ms, max_root_gap_ms, refused, wrong_answers}' "$work/run"
	done
	spread
	;;
append)
	start --nodes 12 --shards 256 --slots 1024
	preload --records 500000 --seed 1
	say "appending"
	bench --records 500000 --seed 1 --round 1 --rate 4000 --batched --duration 44s >"$work/others" &
	others=$!
	if [[ ${STALL:-} ]]; then
		(sleep 15 && pids sealer | xargs kill -STOP && sleep "$STALL" && pids sealer | xargs kill -CONT) &
	fi
	bench --load append --keys ascending --prefix log/ --records 1000 --rate "${RATE:-50000}" --read-rate 100 --duration 40s --interval 4s
	wait $others
	say "meanwhile, on the other shards:"
	cat "$work/others"
	spread
	;;
grow)
	load=(--records "${RECORDS:-2000000}" --seed 1)
	start --nodes 8 --shards 512 --slots 512 --page-records 16
	preload "${load[@]}"
	bench "${load[@]}" --round 1 --batched --rate "${RATE:-10000}" --duration "${DURATION:-160s}" --interval 10s &
	bench=$!
	sleep 20
	spread
	for n in {9..16}; do
		invitation=$(shardroot invite 127.0.0.1 --port $((PORT + 100 + 3 * n)) --domain "joined-$n")
		taskset -c "$SERVER_CPUS" shardroot join --memory 2GiB --cores 2 "$work/joined-$n" "$invitation" >/dev/null 2>&1 &
		servers+=($!)
	done
	sleep 55
	spread
	shardroot drain --no-wait node-{9..16} >/dev/null
	sleep 80
	spread
	wait $bench
	;;
*)
	sed -n '2,10s/^# \?//p' "$0" >&2
	exit 2
	;;
esac
