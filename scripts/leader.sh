#!/usr/bin/env bash
# Loads sealers of two cores each with transactions over many shards, beside plain writes to all of them, on one machine.
#
#   leader.sh RATE...      transactions of four keys a second; each rate runs for SECS
#
# It prints what the clients saw, the CPU of each role, and the medians and worst values of the sealers' timelines.
# PROGRAM is the server, and LOADER the program that makes the cluster and sends the load. The sealers get the ten cores from
# FIRST_CORE on, each node one more, and the load LOAD_CORES. PROFILE names a folder for the sealers' profiles. It needs Linux and jq.
set -euo pipefail
: "${PROGRAM:?}" "${LOADER:=$PROGRAM}" "${PORT:=7400}" "${SHARDS:=8192}" "${NODES:=17}" "${SECS:=20}" "${PLAIN:=20000}"
: "${FIRST_CORE:=0}" "${CORES_IN_ALL:=27}" "${LOAD_CORES:=27-31}" "${SEALER_MEMORY:=1GiB}" "${NODE_MEMORY:=4GiB}"
work=$(mktemp -d) pids=()
trap 'kill "${pids[@]}" 2>/dev/null; wait; rm -rf "$work"' EXIT
"$LOADER" dev --dir "$work/c" --port "$PORT" --pprof-port $((PORT + 100)) --nodes "$NODES" --sealers 5 --shards "$SHARDS" --max-shards "$SHARDS" \
	--no-merges --shard-numbers $((SHARDS + SHARDS / 64)) --slots 128 --page-records 8 --memory "$NODE_MEMORY" >"$work/out" 2>&1 &
pids=($!)
until grep -q '^ready' "$work/out"; do kill -0 "${pids[0]}" || { cat "$work/out"; exit 2; }; sleep 0.2; done
options=(--config "$work/c/client.json" --json bench --records $((SHARDS * 60)) --reads-per-write 0.002)
plain=(--seed 5) txns=(--seed 6 --load transactions) # Each judges its own records.
"$LOADER" "${options[@]}" "${plain[@]}" --duration 0 >/dev/null
"$LOADER" "${options[@]}" "${txns[@]}" --duration 0 >/dev/null
cp "$work/c/processes.json" "$work/"
kill "${pids[0]}" && wait
pids=() core=0
for role in sealer node; do
	cores=1 memory=$NODE_MEMORY level=info
	[ $role = node ] || cores=2 memory=$SEALER_MEMORY level=debug
	while read -r name dir port; do
		taskset -c $((FIRST_CORE + core % CORES_IN_ALL)),$((FIRST_CORE + (core + cores - 1) % CORES_IN_ALL)) \
			"$PROGRAM" $role --dir "$dir" --cores $cores --memory "$memory" --pprof-port "$port" --log-level $level >"$work/$name.log" 2>&1 &
		pids+=($!) core=$((core + cores))
	done < <(jq -r ".[] | select(.role == \"$role\") | [.name, .command[3], .command[-1]] | @tsv" "$work/processes.json")
done
bench() { taskset -c "$LOAD_CORES" "$LOADER" "${options[@]}" "$@" 2>>"$work/err" | tail -1 || true; }
for round in $(seq 20); do
	! bench "${plain[@]}" --round "$round" --rate "$PLAIN" --duration 2s | jq -e '.late_acks_percent < 1' >/dev/null || break
done
ticks() { for p; do awk '{ print $14 + $15 }' "/proc/$p/stat"; done; }
for rate; do
	before=$(ticks "${pids[@]}") began=$SECONDS loads=() round=$((round + 1))
	for i in 1 2 3 4 5; do
		wc -l <"$work/sealer-$i.log" >"$work/since-$i"
		[ -z "${PROFILE:-}" ] || curl -so "$PROFILE/$rate-$i.pb" "127.0.0.1:$((PORT + 99 + NODES + i))/debug/pprof/profile?seconds=$SECS" &
	done
	bench "${plain[@]}" --round "$round" --rate "$PLAIN" --duration "${SECS}s" >"$work/plain" &
	loads+=($!)
	if ((rate > 0)); then
		bench "${txns[@]}" --round "$round" --rate $((4 * rate)) --duration "${SECS}s" >"$work/txn" &
		loads+=($!)
	fi
	sleep "$SECS"
	cpu=$(paste <(echo "$before") <(ticks "${pids[@]}") | awk -v s=$((SECONDS - began)) \
		'NR <= 5 { printf "%d ", ($2 - $1) / s } NR > 5 { n += $2 - $1 } END { printf "nodes %d", n / s / (NR - 5) }')
	for i in 1 2 3 4 5; do tail -n +$(($(cat "$work/since-$i") + 1)) "$work/sealer-$i.log"; done >"$work/lines"
	wait "${loads[@]}"
	echo "== $rate a second; percent of a core: sealers $cpu; peak MiB: $(for p in "${pids[@]:0:5}"; do awk '/VmHWM/ { printf "%d ", $2 / 1024 }' "/proc/$p/status"; done)"
	for kind in plain txn; do
		[ ! -s "$work/$kind" ] || jq -r --arg k $kind '"\($k): \(.sealed_per_s) keys/s, p50 \(.ack_p50_ms), late \(.late_acks_percent)%, refused \(.refused), wrong \(.wrong_answers)"' "$work/$kind"
		rm -f "$work/$kind"
	done
	for field in late_ms offered taken late_rounds shed_percent foreseen_ms committed_ms built_ms notified_ms; do
		{ grep -o " $field=[0-9]*" "$work/lines" || true; } | cut -d= -f2 | sort -n | awk -v f=$field '{ v[NR] = $1 } END { if (NR) printf "%s %d/%d ", f, v[int((NR + 1) / 2)], v[NR] }'
	done
	echo
done
