#!/bin/bash
# The three first machines' nodes are drained, and removed by three commands at once. The last seed must be refused.
# In the control one remove follows another.
# shellcheck source=/dev/null
. "$(dirname "$0")/../../commands/lib/cluster.sh"

create "1,1 1,1 1,1" --shards 4 --slots 16 --window 3
launch 1 2 3
for n in 4 5 6; do
	invitation=$("$SR" invite 127.0.0.$n --port "$(port $n)") || broken "invite"
	"$SR" join --no-serve "$(dir $n)" "$invitation" >/dev/null || broken "join"
done
launch 4 5 6
timeout 90 "$SR" drain node-1 node-2 node-3 >/dev/null 2>&1 || broken "drain"

together=3
! control || together=1
printf 'node-%s\n' 1 2 3 | xargs -n 1 -P $together "$SR" remove
sleep 15
"$SR" members >"$W/out" 2>&1 && behaves "the config still finds the registry"
bug "all three seeds were removed, and now: $(head -1 "$W/out")"
