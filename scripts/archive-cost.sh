#!/usr/bin/env bash
# Measures what an archive costs the other servers, in microseconds of CPU for each sealed write. It needs Linux and jq.
#
#   scripts/archive-cost.sh PROGRAM (plain | dense)
#
# One cluster of three nodes takes writes without an archive and with one, in turns. The store's background
# work makes their difference noisy, so the share of the nodes' profiles that answers pulls is shown too.
set -euo pipefail
program=$(realpath "$1")
: "${NODES:=3}" "${RATES:=4000}" "${SECONDS_EACH:=40}" "${TURNS:=3}"
case $2 in
plain) : "${SHARDS:=64}" "${RECORDS:=768000}" "${PAGE_RECORDS:=80}" ;;
dense) : "${RECORDS:=2928000}" ;;
esac
# shellcheck source=scripts/shapes.sh
. "$(dirname "$0")/shapes.sh"
shape "$2"
work=$(mktemp -d) archive='' round=0
export SHARDROOT_CONFIG=$work/c/client.json
"$program" dev --dir "$work/c" --nodes "$NODES" --pprof-port $((PORT + 50)) "${registry_flags[@]}" "${server_flags[@]}" >"$work/out" &
dev=$!
trap 'kill $dev $archive; wait; rm -rf "$work"' EXIT
until grep -qs '^ready' "$work/out"; do
	kill -0 $dev
	sleep 0.2
done

bench() { "$program" bench --seed $$ "${load_flags[@]}" "$@" | tail -1; }
pids() { jq ".[] | select(.role == \"$1\") | .pid" "$work/c/processes.json"; }
ticks() { for pid; do awk '{ print $14 + $15 }' "/proc/$pid/stat"; done | awk '{ sum += $1 } END { print sum + 0 }'; }
# shellcheck disable=SC2046,SC2086 # Each is a list of numbers.
all_ticks() { echo "$(ticks $(pids node)) $(ticks $(pids sealer)) $(ticks ${archive:+$(pgrep -P $archive)})"; }

run() {
	local before profiles=() sealed share
	before=$(all_ticks)
	for ((node = 0; node < NODES; node++)); do
		curl -so "$work/profile-$node" "127.0.0.1:$((PORT + 50 + node))/debug/pprof/profile?seconds=$SECONDS_EACH" &
		profiles+=($!)
	done
	sealed=$(bench --round $((round + 1)) --rate "$RATES" --duration "${SECONDS_EACH}s" | jq .sealed)
	round=$((round + 1))
	wait "${profiles[@]}"
	share=$(go tool pprof -top -nodefraction 0 -focus 'Service..Pull' "$program" "$work"/profile-* 2>/dev/null | awk '/^Showing nodes/ { print $6 }')
	echo "$before $(all_ticks)" | awk -v name="$1" -v each=$((1000000 / $(getconf CLK_TCK))) -v sealed="$sealed" -v share="$share" '{
		printf "%s: %d writes; nodes %.0f us, of which pulls %s; sealers %.1f; archive %.0f\n",
			name, sealed, ($4 - $1) * each / sealed, share, ($5 - $2) * each / sealed, ($6 - $3) * each / sealed }'
}

bench --duration 0 >/dev/null
run warm-up
for ((turn = 1; turn <= TURNS; turn++)); do
	run without
	"$program" join "$work/a$turn" "$("$program" invite 127.0.0.1 --archive --port $((PORT + 40)))" >"$work/out-$turn" 2>&1 &
	archive=$!
	until curl -fso /dev/null "127.0.0.1:$((PORT + 40))/readyz"; do sleep 1; done
	run with
	"$program" remove "archive-$turn" --force >/dev/null
	{ kill $archive && wait $archive; } 2>/dev/null || true
	archive=''
done
