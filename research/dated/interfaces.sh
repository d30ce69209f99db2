#!/usr/bin/env bash
# Times writes under pkg/ through the command line and TypeScript, each on a new cluster.
#
#   interfaces.sh plain|kept CASE...      CASE is random, sorted, large, narrow, small, ts or tsput
#
# PROGRAM is the program, and JS a folder with the built js/dist. narrow has all the keys start in one shard, which then splits.
set -uo pipefail
: "${PROGRAM:?}" "${JS:?}" "${PORT:=7400}" "${SERVER_CORES:=0,1}" "${LOAD_CORES:=2,3}" "${N:=500000}"
here=$(cd "$(dirname "$0")" && pwd) work=$(mktemp -d) dev='' kind=$1
down() { [ -z "$dev" ] || { kill "$dev"; wait "$dev"; } 2>/dev/null; dev=; rm -rf "$work/c"; }
trap 'down; rm -rf "$work"' EXIT
cd "$work" || exit 2
records() { head -c $(($1 * (20 + $2) * 3 / 4)) /dev/urandom | base64 -w $((20 + $2)) | tr '+/' '-_' | awk '{ print "pkg/" substr($0, 1, 20) "\t" substr($0, 21) }'; }
ticks() { for p in $(jq '.[].pid' c/processes.json); do cat "/proc/$p/stat"; done | awk '{ s += $14 + $15 } END { print s + 0 }'; }
for name in "${@:2}"; do
	records 20000 4 | cut -f1 >sample
	shards=(--shards 64 --max-shards 64 --sample sample) command=("$PROGRAM" --config c/client.json --json import input.tsv)
	printf 'key\tvalue\n' >input.tsv
	case $name in
	random) records "$N" 64 ;;
	sorted) records "$N" 64 | LC_ALL=C sort ;;
	large) records $((N / 25)) 8000 ;;
	narrow) records "$N" 64 && shards=(--shards 3) ;;
	small) records 100 64 ;;
	ts | tsput) command=(node "$here/writes.mjs" "$JS" c/client.json "$name" $((N / 5))) ;;
	esac >>input.tsv
	: >out
	taskset -c "$SERVER_CORES" "$PROGRAM" dev --dir c --port "$PORT" --nodes 3 "${shards[@]}" --no-merges --shard-numbers 96 --slots 512 --cores 1 --memory 2GiB >out 2>&1 &
	dev=$!
	until grep -q '^ready' out; do kill -0 $dev || { cat out; exit 2; }; sleep 0.2; done
	[ "$kind" = plain ] || "$PROGRAM" --config c/client.json keep-history pkg/ >/dev/null
	before=$(ticks) TIMEFORMAT='%R %U %S'
	{ time taskset -c "$LOAD_CORES" timeout "${LIMIT:-150}" "${command[@]}" >last 2>err; } 2>time
	awk -v name="$kind $name" -v e=$? -v s=$(($(ticks) - before)) -v last="$(tail -1 last | cut -c1-90)" \
		'{ printf "%-13s wall %5.1f s  client %5.1f s  servers %5.1f s  exit %d  %s\n", name, $1, $2 + $3, s / 100, e, last }' time
	down
done
