#!/bin/bash
# A replica moves between the two nodes of machine 1, and the shard's last write lands during the move. The three machines'
# nodes then get new disks in turn, each after `ready`. The control moves nothing.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/cluster.sh"
export MEMORY=512MiB
window=50

create "2,0 1,0 1,0 0,1" --shards 1 --max-shards 1 --slots 16 --window $window
launch 1 2 3 4
holder() { curl -s "$(url 2)/v1/map" | jq '.routes[0].members | min'; }
reached() { [ "$(epoch)" -ge "$1" ]; }
"$PROGRAM" put key first >/dev/null || broken "put"
past=$(($(epoch) + window))
within $((window * 3)) reached "$past" || broken "no roots"

former=$(holder)
moved() { [ "$(holder)" != "$former" ]; }
control || "$PROGRAM" drain --no-wait "node-$former" || broken "drain"
control || sleep 2
"$PROGRAM" put key second >/dev/null || broken "put"
control || within 60 moved || broken "the replica did not move"

for n in 2 3 1; do
	stop $n
	rm -r "$(dir $n)"/node-*/data
	start $n
	if ! why=$("$PROGRAM" ready "$(dir $n)" --timeout 20s 2>&1); then
		[[ $why == *"proof window"* ]] || broken "$why"
		behaves "ready waited on machine $n: $why"
	fi
	say "machine $n is ready"
done
why=$("$PROGRAM" get key --epoch "$past" 2>&1) && behaves "epoch $past is still provable"
! reached $((past + window)) || broken "the window has passed"
bug "ready passed each time, and epoch $past is lost at epoch $(epoch), with a window of $window: $why"
