#!/bin/bash
# Four sealers of five lose their logs. They are sent their first folders, and started with no flag.
# The fifth, whose disk is whole, starts after them. In the control the four have --trust-disk.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/cluster.sh"

create "0,1 0,1 0,1 0,1 0,1 1,0 1,0 1,0" --shards 2 --max-shards 2 --slots 16
cp -a "$W/reg/machines" "$W/first"
launch 1 2 3 4 5 6 7 8
write() { "$PROGRAM" put key value >/dev/null 2>&1; }
write || broken "put"
stop 1 2 3 4 5
last=$(epoch)
resumed() { [ "$(epoch)" -gt $((last + 2)) ]; }
lose() { for n in 1 2 3 4; do rm -r "$(dir $n)/sealer-$n/data/raft"; done; }
trust() {
	for n in 1 2 3 4; do
		"$PROGRAM" serve "$(dir $n)" --memory 256MiB --cores 2 --trust-disk >"$W/log.$n" 2>&1 &
		# shellcheck disable=SC2034,SC2004
		PID[$n]=$!
	done
	sleep 1
	for n in 1 2 3 4; do within 30 grep -q 'is admitted' "$W/log.$n" || broken "sealer-$n was not admitted"; done
}

lose
for n in 1 2 3 4; do tar -C "$W/first/127.0.0.$n" -c . | tar -C "$(dir $n)" -x --skip-old-files; done
if ! control; then
	for n in 1 2 3 4; do : >"$W/log.$n"; done
	start 1 2 3 4
	within 30 grep -q 'this sealer leads' "$W"/log.[1-4] || say "the four elected nobody"
	sleep 2
	stop 1 2 3 4
fi
trust
sleep 5
start 5
! within 30 resumed || behaves "the four took sealer-5's log, and roots resumed"
grep -h 'lost part of their history' "$W"/log.* | tail -1

say "no root comes; the four lose their logs again, so that only sealer-5's is left"
stop 1 2 3 4 5
lose
start 5
trust
within 40 resumed || broken "no root came, for another reason"
bug "with all five up no root came, until the founding logs were deleted"
