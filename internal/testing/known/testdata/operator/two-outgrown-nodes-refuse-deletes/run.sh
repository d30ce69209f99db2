#!/bin/bash
# Two small nodes are each filled through a shard that the other lacks. A third shard, which they share, must still take deletes.
# In the control only one node is small.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/outgrown.sh"

create "1,1 1,1 1,1 1,0 1,0" --shards 16 --max-shards 16 --slots 4
MEMORY=1GiB start 1 2 3
MEMORY=128MiB start 4
if control; then MEMORY=1GiB start 5; else MEMORY=128MiB start 5; fi
ready 1 2 3 4 5 || broken "the machines are not ready"

# prefix NODES: the start of a shard that has exactly these of nodes 4 and 5.
prefix() {
	curl -s "$(url 1)/v1/map" | jq -er --argjson small "$1" \
		'first(.routes[] | select(.lo_hex >= "30" and .lo_hex <= "70" and (.members - [1, 2, 3] | sort) == $small)) | .lo_hex'
}
{ four=$(prefix '[4]') && five=$(prefix '[5]') && both=$(prefix '[4,5]'); } || broken "no such shards"
"$SR" put --hex "${both}78" 1 >/dev/null || broken "put"
for hex in "$four" "$five"; do long_keys "$(printf %b "\\x$hex")" 40000; done >"$W/keys"
load "$W/keys"
sleep 3
say "loaded; disk_stuck is $(metric 4 disk_stuck) and $(metric 5 disk_stuck)"

deleted() { "$SR" delete --hex "${both}78" >"$W/delete" 2>&1; }
within 40 deleted && behaves "the delete was sealed"
bug "every node is up, and for 40 s the delete of a shard's only record got '$(cat "$W/delete")'; $(count shards_without_quorum) shards have no quorum"
