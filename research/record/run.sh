#!/bin/bash
# Builds the program and the recorder from this checkout, and runs them. See README.md.
set -e
cd "$(dirname "$0")"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go -C ../.. build -o "$work/shardroot" ./cmd/shardroot
go build -o "$work/record" .
if [ $# = 0 ]; then
	set -- -duration 220s -rate 40 -txns 8 -window 20 -disks -power -handover ${BUCKET:+-bucket} -doctor -seed "${SEED:-1}" \
		-rounds calm,one,storm,all,amnesia,split,two,asleep,hot,late,lost,damaged,budget
fi
"$work/record" -bin "$work/shardroot" -manual ../.. "$@"
