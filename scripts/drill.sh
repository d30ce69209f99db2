#!/usr/bin/env bash
# Times the drill of docs/recovery.md on this machine. It needs Linux, jq and curl.
#
#   scripts/drill.sh PROGRAM [s3://NAME/PREFIX]
#
# Each turn adds an archive, kills every process under load, deletes their disks, and restores the registry.
# Without a bucket, the archive's objects go to a folder. INIT_CORES, such as 0-3, confines init --from.
set -euo pipefail
program=$(realpath "$1") bucket=${2:-}
: "${RECORDS:=10000000}" "${SHARDS:=128}" "${RATE:=4000}" "${TURNS:=3}" "${PORT:=7400}" "${MEMORY:=4GiB}"
work=$(mktemp -d) serving=()
trap 'kill_all; rm -rf "$work"' EXIT

now() { date +%s.%N; }
serve() {
	"$program" serve "$1" --memory "$MEMORY" >>"$work/log" 2>&1 &
	serving+=($!)
}
kill_all() { { ((${#serving[@]} == 0)) || kill -9 "${serving[@]}" && wait; } 2>/dev/null || true; serving=(); }
start() {
	export SHARDROOT_CONFIG=$1/client.json
	for machine in "$1"/machines/*; do serve "$machine"; done
	local waits=()
	for machine in "$1"/machines/*; do
		until "$program" ready "$machine" >/dev/null 2>&1; do sleep 0.2; done &
		waits+=($!)
	done
	wait "${waits[@]}"
}
backed_up() { "$program" archives --json 2>/dev/null | jq -es '.[0].backup | .trouble == null and .epoch != null and .age_seconds < 5' >/dev/null; }

echo host,port,domain >"$work/machines.csv"
for i in 0 1 2; do echo "127.0.0.1,$((PORT + 10 * i)),rack-$i"; done >>"$work/machines.csv"
"$program" init --dir "$work/0" --machines "$work/machines.csv" --shards "$SHARDS" --slots 2048 >/dev/null
cp "$work"/0/{reader.json,authority.pem} "$work"
start "$work/0"
"$program" recovery-key new "$work/key" >/dev/null
"$program" recovery-key appoint "$work/key.pub" >/dev/null 2>&1
"$program" bench --seed 1 --records "$RECORDS" --sorted --duration 0 >/dev/null

for ((turn = 1; turn <= TURNS; turn++)); do
	old=$work/$((turn - 1))
	"$program" join --no-serve "$old/archive" "$("$program" invite 127.0.0.1 --archive --port $((PORT + 40)) ${bucket:+--bucket "$bucket"} 2>/dev/null)" >/dev/null
	mkdir -p "$work/objects" "$old"/archive/archive-1/data
	[ -n "$bucket" ] || ln -s "$work/objects" "$old"/archive/archive-1/data/objects
	serve "$old/archive"
	until backed_up; do sleep 1; done
	"$program" bench --seed $((turn + 1)) --records 1000 --rate "$RATE" --duration 60s >/dev/null 2>&1 &
	serving+=($!)
	sleep $((15 + RANDOM % 5)).$((RANDOM % 10))
	killed=$(now)
	kill_all
	rm -rf "$old"

	began=$(now)
	${INIT_CORES:+taskset -c "$INIT_CORES"} "$program" --config "$work/reader.json" init --dir "$work/$turn" --machines "$work/machines.csv" \
		--from "${bucket:-$work/objects}" --recovery-key "$work/key" --json </dev/null >"$work/restored"
	written=$(now)
	start "$work/$turn"
	"$program" put restored "$turn" >/dev/null
	whole=$(now)
	jq -c --argjson killed "$killed" --argjson began "$began" --argjson written "$written" --argjson whole "$whole" \
		--argjson base "$(date -d "$(jq -r .base_time "$work/restored")" +%s.%N)" \
		'def tenths: . * 10 | round / 10; {log, records, lost_s: ($killed - $base | tenths), init_s: ($written - $began | tenths), ready_s: ($whole - $began | tenths)}' "$work/restored"
done
# The restored registry takes a load, whose answers are all checked, and is then audited.
"$program" bench --seed 99 --records 1000 --rate "$RATE" --duration 10s --json | tail -1 | jq -c '{sealed, refused, wrong_answers}'
"$program" audit
