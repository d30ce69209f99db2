#!/usr/bin/env bash
# Starts a cluster on this machine, runs one benchmark on it and stops it. The last
# line of output is the report, in JSON. It needs jq, and up to 50 GB of disk.
#
#   scripts/bench.sh SHAPE [bench flags]
#
# The variables of shapes.sh change the cluster and the load. With several RATES, each
# is run in turn on one preload, until MISSES in a row have broken a service limit.
# PROGRAM is the program to measure, by default this checkout's, and LOADER the one
# that sends the load, by default the same. On Linux, SERVER_CORES and LOAD_CORES pin
# them, as in 0-5. With KEY_CORES, a first start makes the opening key on those, which saves
# time if they are more. DEV_FLAGS go to `shardroot dev`.
#
# With BACKFILL_RATE, BACKFILLERS other publishers offer that many more writes a second,
# with the flags in BACKFILL_FLAGS. The report is still of the load that RATES gives.
set -euo pipefail
scripts=$(dirname "$0") name=${1:-plain}
shift || true
# shellcheck source=scripts/shapes.sh
. "$scripts/shapes.sh"
shape "$name"
: "${SEALERS:=5}" "${SEED:=$((RANDOM * 32768 + RANDOM))}"

work=$(mktemp -d)
started=()
stop() {
	for pid in "${started[@]}"; do { kill "$pid" && wait "$pid"; } 2>/dev/null || true; done
	rm -rf "$work"
}
trap stop EXIT
if [ -z "${PROGRAM:-}" ]; then
	PROGRAM=$work/shardroot
	CGO_ENABLED=0 go build -C "$scripts/.." -o "$PROGRAM" ./cmd/shardroot
fi

# start CORES returns once the cluster is ready.
start() {
	: >"$work/dev.out"
	# shellcheck disable=SC2086 # DEV_FLAGS holds several words.
	${1:+taskset -c "$1"} "$PROGRAM" dev --dir "$work/cluster" --nodes "$NODES" --sealers "$SEALERS" \
		"${registry_flags[@]}" "${server_flags[@]}" ${DEV_FLAGS:-} >"$work/dev.out" &
	started=($!)
	until grep -qs '^ready' "$work/dev.out"; do
		kill -0 $!
		sleep 0.2
	done
}
if [ -n "${KEY_CORES:-}" ]; then
	start "$KEY_CORES"
	kill $! && wait $!
fi
start "${SERVER_CORES:-}"
echo "ready after $SECONDS s" >&2

bench() {
	${LOAD_CORES:+taskset -c "$LOAD_CORES"} "${LOADER:-$PROGRAM}" bench --config "$work/cluster/client.json" --seed "$SEED" "${load_flags[@]}" "$@"
}
bench "$@" --duration 0 >/dev/null
echo "preloaded after $SECONDS s" >&2

nodes() { jq -r ".[] | select(.role == \"node\") | $1" "$work/cluster/processes.json"; }
if [ "$name" = small ]; then
	# Each three nodes share one core, counted from the first of SERVER_CORES.
	: "${SERVER_CORES:=0}"
	node=0
	for pid in $(nodes .pid); do taskset -apc $((${SERVER_CORES%%[-,]*} + node++ / 3)) "$pid" >/dev/null; done
fi
: >"$work/samples"
if [ "$(uname)" = Linux ]; then
	mapfile -t folders < <(nodes '.data_dir | rtrimstr("/data")')
	${LOAD_CORES:+taskset -c "$LOAD_CORES"} "$scripts/watch.sh" "${folders[@]}" >"$work/samples" &
	started+=($!)
fi

# backfill ROUND flags... has keys of its own, and no reads.
backfill() {
	# shellcheck disable=SC2086 # BACKFILL_FLAGS holds several words.
	bench --seed $((SEED + $1)) --records 1000 --publishers "${BACKFILLERS:-2}" --rate "$BACKFILL_RATE" --read-rate 0 \
		--load append ${BACKFILL_FLAGS:-} "${@:2}"
}

cores=$(${SERVER_CORES:+taskset -c "$SERVER_CORES"} nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
round=0 missed=0
for rate in $RATES; do
	status=0 round=$((round + 1)) times=(--duration "$DURATION")
	if [ -n "${BACKFILL_RATE:-}" ]; then
		times+=(--start-at $(($(date +%s) + 15)))
		backfill "$round" "${times[@]}" >"$work/backfill" &
	fi
	bench --rate "$rate" "${times[@]}" --round "$round" "$@" >"$work/report" || status=$?
	if [ -n "${BACKFILL_RATE:-}" ]; then
		wait $! || status=$?
		report=$(jq -c --slurpfile other "$work/backfill" '.backfill_sealed_per_s = $other[-1].sealed_per_s' "$work/report")
		echo "$report" >"$work/report"
	fi
	with_samples "$work/samples" <"$work/report" | jq -c ".offered_per_s = $rate" | with_limits "$cores" | tee "$work/judged"
	((status == 0)) || exit "$status"
	missed=$(jq -s "if last.broken_limits == [] then 0 else $missed + 1 end" "$work/judged")
	[ "$missed" != "${MISSES:-}" ] || break
done
