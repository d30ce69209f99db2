#!/bin/bash
# A restore is killed just before its writes are sealed, and run again at once. In the control the second run waits for that seal.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/cluster.sh"
records=20

create "1,1 1,1 1,1" --shards 4 --slots 64 --page-records 128
launch 1 2 3
{ echo key,value; seq -f %g,v $records; } | "$PROGRAM" import - || broken "import"
"$PROGRAM" export "$W/backup" || broken "export"
stop 1 2 3
mv "$W/reg" "$W/old"
create "1,1 1,1 1,1" --shards 4 --slots 64 --page-records 128
launch 1 2 3

restore=("$PROGRAM" restore "$W/backup" --from "$W/old/reader.json" --json)
for try in $(seq 20); do
	"$PROGRAM" delete 1 >/dev/null || broken "delete" # It returns just after a seal.
	timeout --foreground -s KILL "1.$((880 + RANDOM % 110))" "${restore[@]}" >/dev/null
	! control || sleep 1
	said=$("${restore[@]}") || broken "restore"
	named=$(jq .epoch <<<"$said")
	held=$("$PROGRAM" range '' '' --keys-only --json --epoch "$named" | tail -1 | jq -e .records) || broken "range"
	[ "$held" = $records ] || bug "at try $try, restore said that epoch $named holds all $records records, and it holds $held"
done
behaves "each epoch that restore named holds all the records"
