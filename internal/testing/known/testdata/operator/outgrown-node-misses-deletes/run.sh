#!/bin/bash
# One small node is filled past its memory, and then every record is deleted. It must come back into service.
# In the control it is as large as the others.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/outgrown.sh"

create "1,1 1,1 1,1" --shards 4 --max-shards 4 --slots 4 --window 5
MEMORY=1GiB start 1 2
if control; then MEMORY=1GiB start 3; else MEMORY=128MiB start 3; fi
ready 1 2 3 || broken "the machines are not ready"
long_keys a 40000 >"$W/keys"
load "$W/keys"
say "loaded; disk_stuck is $(metric 3 disk_stuck)"

empty() { [ "$(count records)" = 0 ]; }
awk '{ printf "{\"at_ms\":%d,\"phase\":\"run\",\"op\":\"delete\",\"key\":\"%s\"}\n", NR / 4, $0 }' "$W/keys" >"$W/trace"
for _ in 1 2 3; do
	"$SR" bench --trace "$W/trace" >"$W/bench" 2>&1
	within 6 empty && break
done
empty || broken "records are left: $(tail -3 "$W/bench")"
say "every record is deleted"

"$SR" ready "$(dir 3)" --timeout 50s >"$W/ready" 2>&1 && behaves "node-3 is ready"
bug "five windows after the registry was emptied, $(count shards_under_replicated) of 4 shards lack a replica, and $(cat "$W/ready")"
