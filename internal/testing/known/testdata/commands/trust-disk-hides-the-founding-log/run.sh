#!/bin/bash
# The founding logs are emptied before the first start. The operator tries --trust-disk, as the table of faults
# advises, and then sends the first folders again. The control leaves the flag out.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/cluster.sh"

create "1,1 1,1 1,1" --shards 4 --slots 64 --page-records 16
cp -a "$W/reg/machines" "$W/first"
truncate -s 0 "$W"/reg/machines/*/sealer-*/data/log
flags=(--memory 256MiB --cores 2)
control || flags+=(--trust-disk)
for n in 1 2 3; do
	"$PROGRAM" serve "$(dir $n)" "${flags[@]}" >"$W/log.$n" 2>&1 &
	# shellcheck disable=SC2034,SC2004
	PID[$n]=$!
done
for n in 1 2 3; do within 30 grep -q must_catch_up=true "$W/log.$n" || broken "sealer-$n was not admitted"; done
stop 1 2 3

find "$W"/reg/machines/*/sealer-*/data -maxdepth 1 -name log -empty -delete
for n in 1 2 3; do tar -C "$W/first/127.0.0.$n" -c . | tar -C "$(dir $n)" -x --skip-old-files || broken tar; done
start 1 2 3
write() { "$PROGRAM" put key value >/dev/null 2>&1; }
! within 20 write || behaves "the first folders brought the logs back, and a write was sealed"
[ ! -e "$(dir 1)/sealer-1/data/log" ] || broken "no write was sealed, for another reason"
bug "the sealers deleted the founding logs that they were sent, and no root comes"
