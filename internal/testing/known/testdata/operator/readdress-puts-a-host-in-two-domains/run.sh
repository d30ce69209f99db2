#!/bin/bash
# A machine is given up, and its node moves to another machine of the registry. Either readdress refuses that, or the shards move apart.
# In the control it moves to a new machine.
# shellcheck source=/dev/null
. "$(dirname "$0")/../../commands/lib/cluster.sh"

create "1,1 1,1 1,1 1,0" --shards 8 --slots 16 --window 5
launch 1 2 3 4
to=127.0.0.1
! control || to=127.0.0.9
"$SR" readdress 127.0.0.4 $to >"$W/out" 2>&1
case $? in
0) say "$(cat "$W/out")" ;;
4) behaves "refused: $(cat "$W/out")" ;;
*) broken "readdress: $(cat "$W/out")" ;;
esac
# It listens on loopback, so it needs a restart once it has heard of its address.
within 20 grep -q "$to:$(port 4)" "$(dir 4)/node-4/process.json" || broken "node-4 has not heard"
stop 4
launch 4

doubled() {
	curl -s "$(url 2)/v1/map" | jq '(.nodes | map({key: .name, value: (.url | split(":")[1])}) | from_entries) as $host
		| [.routes[] | select(.members | map($host["node-\(.)"]) | unique | length < 3)] | length'
}
apart() { [ "$(doubled)" = 0 ]; }
within 40 apart && behaves "every shard is on three machines"
n=$(doubled)
stop 1 4
sleep 8
bug "$n of 8 shards have two replicas on $to, and when that one machine stops, $("$SR" status --json | jq .shards_without_quorum) have no quorum"
