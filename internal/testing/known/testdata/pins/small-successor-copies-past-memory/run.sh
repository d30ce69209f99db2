#!/bin/bash
# A small node has left a shard that is too large for it. A new small node is to take its place, and must keep to --memory.
# In the control the first node has twice the memory, which is still too little.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/outgrown.sh"

create "1,1 1,1 1,1" --shards 4 --max-shards 4 --slots 4 --window 5 --replace-after 10s
MEMORY=2GiB start 1 2
if control; then MEMORY=256MiB start 3; else MEMORY=128MiB start 3; fi
ready 1 2 3 || broken "the machines are not ready"
long_keys a 90000 >"$W/keys"
load "$W/keys"
say "loaded; disk_stuck is $(metric 3 disk_stuck)"

MEMORY=128MiB add 4
passed() { [ "$(peak 4)" -gt 192 ]; } 2>/dev/null
within 60 passed && sleep 5
mib=$(peak 4) || broken "node-4 does not run"
[ "$mib" -gt 192 ] || behaves "node-4 has had at most $mib MiB resident"
bug "node-4 has had $mib MiB resident with --memory 128MiB"
