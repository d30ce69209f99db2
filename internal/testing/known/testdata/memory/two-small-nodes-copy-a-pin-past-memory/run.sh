#!/bin/bash
# Large nodes hold a large pin of a shard that has since been emptied. Two of them are drained in favour of
# small nodes, which must keep to --memory. In the control the pin ends before the small nodes join.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/pinned.sh"

create "1,1 1,1 1,1" --shards 4 --max-shards 4 --slots 4 --window 5
MEMORY=2GiB launch 1 2 3
pin_and_empty 60000
control && "$SR" unpin "$PIN"
sleep 7
for n in 4 5; do
	invitation=$("$SR" invite "127.0.0.$n" --port "$(port $n)" 2>"$W/join") &&
		"$SR" join --no-serve "$(dir $n)" "$invitation" >"$W/join" 2>&1 || broken "join: $(cat "$W/join")"
done
MEMORY=128MiB launch 4 5
for n in 2 3; do timeout 2 "$SR" drain node-$n >/dev/null 2>&1; done

most() { { peak 4; peak 5; } | sort -n | tail -1; }
passed() { [ "$(most)" -gt 192 ]; }
within 70 passed && sleep 5
mib=$(most)
[ -n "$mib" ] || broken "the small nodes do not run"
[ "$mib" -gt 192 ] || behaves "the small nodes have had at most $mib MiB resident"
bug "node-4 and node-5 have had $(peak 4) and $(peak 5) MiB resident with --memory 128MiB"
