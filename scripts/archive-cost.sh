#!/usr/bin/env bash
# Measures what an archive adds to the nodes' CPU time for each sealed write. It needs Linux, curl and jq.
#
#   scripts/archive-cost.sh PROGRAM (plain | dense)
#
# PAIRS clusters with an archive and as many without take the same writes at the same time, on the same cores,
# so that the machine's moods and the store's background work are alike for all. Allow five cores for each pair.
# The share of the nodes' profiles that answers pulls is a second estimate, which leaves out the network's part.
set -euo pipefail
program=$(realpath "$1")
: "${NODES:=3}" "${RATES:=3000}" "${SECONDS_EACH:=40}" "${PAIRS:=4}"
case $2 in
plain) : "${SHARDS:=128}" "${RECORDS:=300000}" ;; # Each shard gets as many writes a second as at the full size.
dense) : "${RECORDS:=2928000}" ;;
esac
# shellcheck source=scripts/shapes.sh
. "$(dirname "$0")/shapes.sh"
shape "$2"
work=$(mktemp -d) clusters=() cells=$(seq 0 $((2 * PAIRS - 1)))
trap 'kill "${clusters[@]}"; wait; rm -rf "$work"' EXIT

# each FUNCTION runs it for every cluster at once, with cell and port set. The odd cells have an archive.
each() {
	local jobs=()
	for cell in $cells; do
		port=$((PORT + 100 * cell)) "$1" &
		jobs+=($!)
	done
	for job in "${jobs[@]}"; do wait "$job"; done
}
bench() { "$program" bench --config "$work/$cell/client.json" --seed $$ "${load_flags[@]}" "$@" | tail -1; }
ticks() {
	jq ".[] | select(.role == \"$1\") | .pid" "$work/$cell/processes.json" |
		while read -r pid; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum + 0 }'
}
all_ticks() { echo "$EPOCHREALTIME $(ticks node) $(ticks sealer) $(ticks archive)"; }

preload() {
	local epoch
	until grep -qs '^ready' "$work/out-$cell"; do
		kill -0 "${clusters[cell]}"
		sleep 0.2
	done
	bench --duration 0 >/dev/null
	epoch=$(curl -fs "127.0.0.1:$port/v1/root" | jq .epoch)
	until curl -fs "127.0.0.1:$port/v1/status" | jq -e "all(.archives[]?; any(.epochs[]?; .last >= $epoch))" >/dev/null; do sleep 0.5; done
}

measure() {
	local before after load profiles=() share
	bench --round 1 --rate "$RATES" --start-at "$start" --duration "$((SECONDS_EACH + 4))s" >"$work/report-$cell" &
	load=$!
	sleep $((start + 3 - EPOCHSECONDS))
	before=$(all_ticks)
	for ((node = 0; node < NODES; node++)); do
		curl -so "$work/profile-$cell-$node" "127.0.0.1:$((port + 50 + node))/debug/pprof/profile?seconds=$SECONDS_EACH" &
		profiles+=($!)
	done
	sleep "$SECONDS_EACH"
	after=$(all_ticks)
	wait "$load" "${profiles[@]}"
	share=$(go tool pprof -top -nodefraction 0 -focus 'Service..Pull' "$program" "$work/profile-$cell"-* 2>/dev/null | awk '/^Showing nodes/ { print $6 + 0 }')
	echo "$before $after" | awk -v archives=$((cell % 2)) -v tick=$((1000000 / $(getconf CLK_TCK))) -v share="${share:-0}" \
		-v rate="$(jq .sealed_per_s "$work/report-$cell")" '{
		each = tick / ($5 - $1) / rate
		printf "archives %d, writes a second %.0f, nodes %.1f us, pulls %.1f %%, sealers %.1f us, archive %.0f us\n",
			archives, rate, ($6 - $2) * each, share, ($7 - $3) * each, ($8 - $4) * each }' >"$work/result-$cell"
}

for cell in $cells; do
	port=$((PORT + 100 * cell))
	"$program" dev --dir "$work/$cell" --nodes "$NODES" --archives $((cell % 2)) --cores 2 --memory 1GiB \
		"${registry_flags[@]}" "${server_flags[@]}" --port "$port" --pprof-port $((port + 50)) >"$work/out-$cell" &
	clusters+=($!)
done
each preload
start=$((EPOCHSECONDS + 3))
each measure
sort "$work"/result-* | awk '{ print; sum[$2 + 0] += $8 } END { printf "an archive adds %.2f%% to the nodes\n", 100 * (sum[1] / sum[0] - 1) }'
