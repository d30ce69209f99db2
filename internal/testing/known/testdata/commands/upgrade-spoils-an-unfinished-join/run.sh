#!/bin/bash
# A sealer's join is left unfinished under the earlier release, and repeated after the upgrade. In the control it is finished before.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/cluster.sh"
PROGRAM=${OLD:?set OLD to the program of v0.1.0}

create "1,1 1,1 1,1" --shards 4 --slots 64 --page-records 16
launch 1 2 3
invitation=$("$PROGRAM" invite 127.0.0.3 --port $(($(port 3) + 5)) --replace sealer-3) || broken "invite"
join() { "$PROGRAM" join --no-serve "$(dir 3)" "$invitation"; }
# On the old sealer's own machine, a join stops by itself once it has been committed.
join 2>&1 | grep 'is in the way' || broken "the join did not stop"
sleep 2
stop 3
rm -r "$(dir 3)/sealer-3"
! control || join || broken "the second join"
stop 1 2

PROGRAM=$SR
start 1 2
join || broken "the join after the upgrade"
start 3
write() { "$PROGRAM" put key value >/dev/null 2>&1; }
! within 15 write || behaves "the successor runs, and a write was sealed"
grep -m1 "the signing key is not one of the registry's" "$W/log.3" || broken "no write was sealed, for another reason"
bug "join exited with 0, but made a sealer that cannot start, and no root comes"
