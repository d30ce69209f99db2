#!/usr/bin/env bash
# One node of three is silent, and roots go on. A watch of 64 shards resumes from before a window of 20 s.
. "$(dirname "$0")/../../clients/lib/cluster.sh"
cluster "1,0 1,0 1,0 0,1" --shards 64 --max-shards 64 --slots 16 --window 10
at=$(($(epoch) + 1))
"$SR" watch --prefix '' --state "$W/state" --until $at >/dev/null || broken "the first watch"
"$SR" put pkg/a 1.0 >/dev/null || broken put
[ -n "$CONTROL" ] || signal STOP 3
sleep 28
began=$SECONDS
"$SR" range --prefix '' | grep -q 'pkg/a.1\.0' || broken "plain reads fail too"
say "a range over all shards took $((SECONDS - began)) s"
began=$SECONDS
"$SR" watch --prefix '' --state "$W/state" >"$W/out" 2>"$W/err" & PID[watch]=$!
within 150 grep -q 'pkg/a.1\.0' "$W/out" && fine "the watch printed the change after $((SECONDS - began)) s"
bug "range proves the record, but the watch has not printed it after $((SECONDS - began)) s: $(tail -1 "$W/err" | cut -c-250)"
