#!/bin/bash
# Each sealer's data/ is a link to a volume. Every file is emptied before the first start, and the operator
# sends the first folders again. The control has no links.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/cluster.sh"

create "1,1 1,1 1,1" --shards 4 --slots 64 --page-records 16
mv "$W/reg/machines" "$W/first"
for n in 1 2 3; do
	mkdir -p "$(dir $n)/sealer-$n" "$W/volume.$n"
	control || ln -s "$W/volume.$n" "$(dir $n)/sealer-$n/data"
done
resend 1 2 3
[ -s "$(dir 1)/sealer-1/data/log" ] || broken "the founding log was not unpacked"
find "$W/reg/machines" "$W"/volume.* -type f -exec truncate -s 0 {} +

resend 1 2 3
start 1 2 3
write() { "$PROGRAM" put key value >/dev/null 2>&1; }
! within 20 write || behaves "the first folders brought the logs back, and a write was sealed"
grep -q "log is missing, unreadable or damaged" "$W/log.1" || broken "no write was sealed, for another reason"
bug "the manual's steps left the founding logs empty, and no root comes"
