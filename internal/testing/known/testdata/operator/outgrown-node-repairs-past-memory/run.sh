#!/bin/bash
# A small node has stopped following a shard that is too large for it. After a restart it must still keep to --memory.
# In the control it is not restarted.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/outgrown.sh"

create "1,1 1,1 1,1" --shards 4 --max-shards 4 --slots 4 --window 5
MEMORY=2GiB start 1 2
MEMORY=128MiB start 3
ready 1 2 3 || broken "the machines are not ready"
long_keys a 90000 >"$W/keys"
load "$W/keys"
sleep 3
peak() { awk '$1 == "VmHWM:" { print int($2 / 1024) }' "/proc/$(pgrep -P "${PID[3]}" -f ' node ')/status"; }
say "loaded; node-3 has had at most $(peak) MiB resident"

control || { stop 3; MEMORY=128MiB start 3; }
sleep 30
mib=$(peak) || broken "node-3 does not run"
[ "$mib" -gt 192 ] || behaves "node-3 has had at most $mib MiB resident"
bug "node-3 has had $mib MiB resident with --memory 128MiB"
