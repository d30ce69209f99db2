#!/bin/bash
# Two sealers of five are paused, so roots go on. An operator's full audit that outlasts the window must still pass.
# In the control they are the last two, and not the first two.
# shellcheck source=/dev/null
. "$(dirname "$0")/../../commands/lib/cluster.sh"

create "1,1 1,1 1,1 1,1 1,1" --shards 64 --slots 256 --page-records 16 --window 5
launch 1 2 3 4 5
python3 -c 'import os
for _ in range(100000): print("{\"key_hex\":\"%s\",\"value\":\"%s\"}" % (os.urandom(8).hex(), os.urandom(100).hex()))' |
	"$SR" import - >/dev/null || broken "import"
silent=(1 2)
! control || silent=(4 5)
paused=()
for n in "${silent[@]}"; do paused+=("$(pgrep -P "${PID[$n]}" -f ' sealer ')"); done
trap 'kill -CONT "${paused[@]}" 2>/dev/null; cleanup' EXIT
kill -STOP "${paused[@]}"
sleep 5
"$SR" put a b >/dev/null || broken "no write is sealed"

# Once it has begun to fetch records, it gets about a hundredth of a core for 25 s. That stands in for a registry that takes long to read.
GOMAXPROCS=1 "$SR" audit --full >"$W/audit" 2>&1 &
audit=$!
paused+=("$audit")
fetching() { [ "$(awk '$1 == "rchar:" { print $2 }' /proc/$audit/io)" -gt 1000000 ]; }
until fetching; do kill -0 $audit || broken "the audit ended early: $(cat "$W/audit")"; sleep 0.02; done
for _ in $(seq 30); do
	kill -STOP $audit || broken "the audit ended early: $(cat "$W/audit")"
	sleep 0.8
	kill -CONT $audit
	sleep 0.01
	[ ! -s "$W/audit" ] || break
done
say "the audit runs freely again"
wait $audit && behaves "$(cat "$W/audit")"
grep -q window "$W/audit" || broken "audit: $(cat "$W/audit")"
bug "$(tr '\n' ' ' <"$W/audit")"
