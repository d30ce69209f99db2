#!/bin/bash
# The three first machines' nodes are retired by the manual, with one remove after another. The last seed must be refused.
# In the control each removed node has stopped before the next remove.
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

gone() { ! curl -s -o /dev/null "$(url "$1")/livez"; }
for n in 1 2 3; do
	"$SR" remove node-$n >"$W/out" 2>&1
	case $? in
	0) say "$(cat "$W/out")" ;;
	4) "$SR" status >/dev/null && behaves "$(cat "$W/out")" ;&
	*) broken "remove: $(cat "$W/out")" ;;
	esac
	! control || within 30 gone $n || broken "node-$n does not stop"
done
for n in 1 2 3; do within 30 gone $n || broken "node-$n does not stop"; done
"$SR" members >"$W/out" 2>&1 && behaves "the config still finds the registry"
bug "all three seeds were removed, and now: $(head -1 "$W/out")"
