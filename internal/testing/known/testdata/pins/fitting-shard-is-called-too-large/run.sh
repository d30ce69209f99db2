#!/bin/bash
# A small node holds its shards within its budget, and loses its disk while a large node is off. It must copy them
# back without calling one too large, or itself stuck. In the control the node is as large as the others.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/outgrown.sh"

memory=128MiB
control && memory=1GiB
printf '%s\n' {a..h} >"$W/sample"
create "1,1 1,0 1,0" --shards 8 --max-shards 8 --slots 4 --window 5 --sample "$W/sample"
MEMORY=1GiB start 1 2
MEMORY=$memory start 3
ready 1 2 3 || broken "the machines are not ready"
for prefix in {a..h}; do long_keys "$prefix" 5900; done >"$W/keys"
load "$W/keys"
sleep 4
grep -q "short of memory" "$W/log.3" && broken "the shards do not fit node-3"

repaired() {
	[ "$(metric 3 disk_stuck)" = 1 ] && stuck=1
	[ "$(metric 3 replicas) $(metric 3 replicas_unready)" = "8 0" ]
}
stop 2
# It depends on which repairs overlap, so the disk is lost several times.
for round in 1 2 3; do
	stop 3
	rm -rf "$(dir 3)"/node-3/data/*
	MEMORY=$memory start 3
	began=$SECONDS stuck=0
	within 60 repaired || bug "node-3 is not repaired"
	refused=$(grep -c "grown past" "$W/log.3")
	say "round $round took $((SECONDS - began)) s"
	[ "$refused$stuck" = 00 ] ||
		bug "node-3 called $refused of the shards that it had held too large, disk_stuck was $stuck, and it had them all back only after $((SECONDS - began)) s"
done
behaves "node-3 had its shards back each time"
