#!/usr/bin/env bash
# Every sealer is silent. Each node has four readers of an old root, who ask five times a second at most. Then come some exports.
. "$(dirname "$0")/../../clients/lib/cluster.sh"
cluster "1,0 1,0 1,0 0,1 0,1 0,1 0,1 0,1" --window 2
within 90 eval '[ "$(epoch)" -gt 5 ]' || broken "no roots come"
cp "$W/reg/reader.json" "$W/reader.json" # With no operator's credential beside it, an export tries for no pin.
signal STOP 4 5 6 7 8
touch "$W/codes"
[ -n "$CONTROL" ] || for reader in {1..3}.{1..4}; do
	while sleep 0.2; do curl -s -m 10 -o /dev/null -w '%{http_code}\n' "$(url "${reader%.*}")/v1/root?epoch=1"; done >>"$W/codes" &
	PID[reader$reader]=$!
done
sleep 20
failed=0
for i in {1..8}; do
	"$SR" --config "$W/reader.json" export "$W/export$i" >"$W/out" 2>&1 || { failed=$((failed + 1)); why=$(tail -1 "$W/out"); }
done
say "the readers got $(grep -c 200 "$W/codes") roots and $(grep -vc 200 "$W/codes") failures"
"$SR" range --prefix '' >/dev/null || broken "plain reads fail too"
[ $failed = 0 ] && fine "all 8 exports were made"
bug "every shard is served, but $failed of 8 exports failed: $why"
