#!/usr/bin/env bash
# Every sealer has been down for over five minutes. A watch names both of its epochs, and both are in the window.
. "$(dirname "$0")/../../clients/lib/cluster.sh"
cluster "1,0 1,0 1,0 0,1" --window 300
first=$(epoch)
"$SR" put pkg/a 1.0 >/dev/null || broken put
last=$(epoch)
sleep 3
[ -n "$CONTROL" ] || stop 4
try() { timeout 20 "$SR" watch --prefix pkg/ --since "$first" --until "$last" >"$W/out" 2>"$W/err" && grep -q 'pkg/a.1\.0' "$W/out"; }
try || broken "the watch fails at once: $(tail -1 "$W/err")"
sleep 303
for at in "$first" "$last"; do "$SR" range --prefix pkg/ --epoch "$at" >/dev/null || broken "epoch $at cannot be read"; done
try && fine "the watch printed the change"
bug "range proves epochs $first and $last, but the watch between them does not move: $(grep "still at" "$W/err" | tail -1 | cut -c-250)"
