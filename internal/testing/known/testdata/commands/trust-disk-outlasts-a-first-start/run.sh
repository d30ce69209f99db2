#!/bin/bash
# Four sealers of five have their first start with --trust-disk, while the fifth is down. They are stopped,
# and all five are started with no flag. In the control the flag is never given.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/cluster.sh"

create "1,1 1,1 1,1 0,1 0,1" --shards 2 --max-shards 2 --slots 16
write() { "$PROGRAM" put key value >/dev/null 2>&1; }
trust() {
	for n; do
		"$PROGRAM" serve "$(dir "$n")" --memory 256MiB --cores 2 --trust-disk >>"$W/log.$n" 2>&1 &
		# shellcheck disable=SC2034,SC2004
		PID[$n]=$!
	done
}

if control; then start 1 2 3 4; else trust 1 2 3 4; fi
for n in 1 2 3 4; do within 30 grep -qs 'is admitted' "$W/log.$n" || broken "sealer-$n was not admitted"; done
sleep 6
stop 1 2 3 4
start 1 2 3 4 5
! within 40 write || behaves "with all five up a write was sealed"
grep -h 'is admitted' "$W/log.1" | tail -1
! grep -q 'this sealer leads' "$W"/log.* || broken "a sealer led, but no write was sealed"

stop 1 2 3 4
trust 1 2 3 4
within 40 write || broken "no write was sealed, for another reason"
bug "with all five up and no disk harmed, none led until --trust-disk was given again"
