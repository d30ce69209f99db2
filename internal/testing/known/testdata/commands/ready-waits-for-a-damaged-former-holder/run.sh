#!/bin/bash
# A pin loses a shard under v0.1.0, which copied none. The shard's former holder left before the pin, and has
# a damaged value after the upgrade. The control has no damage.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/cluster.sh"
PROGRAM=${OLD:?set OLD to the program of v0.1.0}

create "1,0 1,0 1,0 1,0 0,1" --shards 1 --max-shards 1 --slots 16 --window 40
launch 1 2 3 4 5
members() { curl -s "$(url 1)/v1/map" | jq '.routes[0].members[]'; }
put() { "$PROGRAM" put "$@" >/dev/null || broken "put"; }
value=$(head -c 3000 /dev/urandom | base64 -w 0)
put kept "$value"
past=$(epoch)
former=$(members | sort | tail -1)
"$PROGRAM" drain --no-wait "node-$former" || broken "drain"
moved() { ! members | grep -qx "$former"; }
within 60 moved || broken "the replica did not move"
for i in 1 2; do put key $i; done
"$PROGRAM" pin "$(epoch)" || broken "pin"
for i in 3 4 5 6 7 8; do put key $i; done
holds() { curl -sf "$(url "$1")/readyz" >/dev/null; }
for n in $(members); do
	stop "$n"
	rm -r "$(dir "$n")/node-$n/data"
	start "$n"
	within 40 holds "$n" || broken "node-$n was not repaired"
	put other "$n"
done
stop 1 2 3 4 5

PROGRAM=$SR
start 1 2 3 4 5
within 40 holds "$former" || broken "the upgrade did not end"
stop "$former"
control || grep -rHboaF -e "${value:0:40}" "$(dir "$former")/node-$former/data" | while IFS=: read -r file offset _; do
	say "damaging ${file##*/data/}"
	printf '%040d' 0 | dd of="$file" bs=1 seek="$offset" conv=notrunc status=none
done
start "$former"
noticed() {
	curl -s "$(url "$former")/v1/key?key=kept&epoch=$past&local=1" >/dev/null
	grep -q 'a replica is damaged' "$W/log.$former"
}
control || within 40 noticed || broken "the damage was not found"

why=$("$PROGRAM" ready "$(dir 1)" --timeout 110s 2>&1) && behaves "ready passed once the window had"
[[ $why == *"pinned epoch"* ]] || broken "$why"
"$PROGRAM" status | grep '^nodes\|^pin'
bug "all nodes are up and the window has passed, but: $why"
