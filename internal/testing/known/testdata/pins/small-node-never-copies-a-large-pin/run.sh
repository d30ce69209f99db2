#!/bin/bash
# While a small node is off, a shard grows, is pinned, and is emptied. The pin is too large for that node, so it must
# get its third copy on a large node that joins. In the control the node is as large as the others.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/outgrown.sh"

memory=128MiB
control && memory=1GiB
create "1,1 1,1 1,1" --shards 4 --max-shards 4 --slots 4 --window 5 --replace-after 10s
MEMORY=1GiB start 1 2
MEMORY=$memory start 3
ready 1 2 3 || broken "the machines are not ready"
stop 3
long_keys a 45000 >"$W/keys"
load "$W/keys"
"$SR" pin "$(epoch)" || broken "pin"

empty() { [ "$(count records)" = 0 ]; }
awk '{ printf "{\"at_ms\":%d,\"phase\":\"run\",\"op\":\"delete\",\"key\":\"%s\"}\n", NR / 5, $0 }' "$W/keys" >"$W/trace"
for _ in 1 2 3; do
	"$SR" bench --trace "$W/trace" >"$W/bench" 2>&1
	within 6 empty && break
done
empty || broken "records are left: $(tail -3 "$W/bench")"

MEMORY=$memory start 3
within 30 eval '[ "$(metric 3 replicas) $(metric 3 replicas_unready)" = "4 0" ]' || say "node-3 has not caught up"
sleep 5
MEMORY=1GiB add 4
whole() { [ "$(count shards_under_replicated)" = 0 ] && ! "$SR" status | grep '^pin .*lacks' >"$W/pin"; }
within 60 whole && behaves "the pin has three copies"
bug "six times --replace-after have passed, and $("$SR" status | sed -n 's/^pin *//p'); disk_stuck is $(metric 3 disk_stuck)," \
	"node-3 has logged $(grep -c 'level=\(WARN\|ERROR\).*process=node-3' "$W/log.3") warnings, and $("$SR" ready "$(dir 3)" --timeout 3s 2>&1 | grep node-3)"
