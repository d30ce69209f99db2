#!/bin/bash
# A busy shard is read at ten epochs, and its worst two seconds are judged. The control reads only the latest.
dir=$(mktemp -d)
"$SR" dev --dir "$dir/dev" --port "$PORT" --nodes 3 --shards 1 --max-shards 1 --slots 1024 --cores 1 --memory 1GiB >"$dir/out" 2>&1 &
dev=$!
trap 'kill $dev; wait $dev; rm -rf "$dir"' EXIT
failed() { echo "set-up failed: $(tail -n 1 "$dir/out")"; exit 2; }
bench() { "$SR" bench --config "$dir/dev/client.json" --load hot-shard --records 60000 --seed 7 --json "$@" >"$dir/report" 2>>"$dir/out"; }

for _ in $(seq 300); do grep -qs ^ready "$dir/out" && break; sleep 0.2; done
bench --duration 0 || failed
epochs=(--epochs 10)
[ "${CONTROL:-}" != 1 ] || epochs=()
bench --round 1 --rate 25000 --write-rate 6000 --verify 0.01 --duration 26s "${epochs[@]}" || failed
p99=$(sed -n 's/.*"worst_2s_read_p99_ms":\([0-9]*\).*/\1/p' "$dir/report")
[ -n "$p99" ] || failed
echo "reads had a p99 of $p99 ms, and the limit is 25"
[ "$p99" -le 25 ]
