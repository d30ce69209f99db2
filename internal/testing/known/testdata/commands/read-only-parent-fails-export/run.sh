#!/bin/bash
# Three commands write to empty volumes that are mounted within a squashfs image. In the control those are within a plain folder.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/cluster.sh"

mkdir -p "$W"/system/{export,init,issue}
if ! control; then
	{ mksquashfs "$W/system" "$W/image" >/dev/null && mount -o loop,ro "$W/image" "$W/system"; } || broken "no squashfs, or no mksquashfs"
	MOUNTS=("$W/system")
fi
for volume in "$W"/system/*; do
	mount -t tmpfs tmpfs "$volume" || broken "no tmpfs"
	MOUNTS=("$volume" "${MOUNTS[@]}")
done

create "1,1 1,1 1,1" --shards 4 --slots 64 --page-records 16
launch 1 2 3
failed=
try() {
	"$PROGRAM" "$@" "$W/system/$1" >"$W/out" 2>&1 && return
	grep 'sync .*: invalid argument' "$W/out" || broken "$1: $(cat "$W/out")"
	failed+=" $1"
}
try export
try init --machines "$W/machines.csv" --shards 4 --slots 64 --dir
try issue publisher acme --all-keys --out
[ -z "$failed" ] || bug "these could not write to a volume:$failed"
behaves "all three wrote to their volumes"
