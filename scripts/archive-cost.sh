#!/usr/bin/env bash
# Measures an archive's CPU time for each sealed write, how far it stays behind, and what it adds to the nodes' time.
# It needs Linux, curl and jq. Pages have the size of a large registry's, and nearly every write touches another one.
#
#   scripts/archive-cost.sh PROGRAM (plain | dense)
#
# PAIRS clusters with an archive and as many without take the same writes at the same time, on the same cores,
# so that the machine's moods and the store's background work are alike for all. Allow five cores for each pair.
# The share of the nodes' profiles that answers pulls is a second estimate, which leaves out the network's part.
#
# PAIRS=0 runs one cluster, with an archive. ARCHIVE_CPUS, such as 0-3, then gives that archive cores of its own,
# and WEED, which names SeaweedFS, a bucket.
set -euo pipefail
program=$(realpath "$1") scripts=$(dirname "$0")
: "${NODES:=3}" "${RATES:=3000}" "${SECONDS_EACH:=40}" "${PAIRS:=4}" "${PAGE_RECORDS:=160}" "${MEMORY:=1GiB}" "${PROCESS_CORES:=2}"
case $2 in
plain) : "${SHARDS:=$((RATES / 25))}" "${RECORDS:=$((SHARDS * 10000))}" "${SLOTS:=256}" ;; # Each shard gets as many writes a second as at the full size.
dense) : "${RECORDS:=2928000}" ;;
esac
# shellcheck source=scripts/shapes.sh
. "$scripts/shapes.sh"
shape "$2"
[ "$2" = dense ] || load_flags+=(--sorted)
work=$(mktemp -d) clusters=() others=() cells=$(if ((PAIRS)); then seq 0 $((2 * PAIRS - 1)); else echo 1; fi)
trap 'kill "${clusters[@]}"; ((PAIRS)) || kill -9 "${others[@]}"; wait 2>/dev/null; rm -rf "$work"' EXIT

# each FUNCTION runs it for every cluster at once, with cell and port set. The odd cells have an archive.
each() {
	local jobs=()
	for cell in $cells; do
		port=$((PORT + 100 * cell)) "$1" &
		jobs+=($!)
	done
	for job in "${jobs[@]}"; do wait "$job"; done
}
bench() { "$program" bench --config "$work/$cell/client.json" --seed $$ "${load_flags[@]}" "$@" | tail -1; }
field() { jq -r ".[] | select(.role == \"$1\") | .$2" "$work/$cell/processes.json"; }
ticks() {
	{ cat "$work/pid-$cell-$1" 2>/dev/null || field "$1" pid; } |
		while read -r pid; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum + 0 }'
}
all_ticks() { echo "$EPOCHREALTIME $(ticks node) $(ticks sealer) $(ticks archive)"; }
metric() { curl -fs "$(field archive url)/metrics" | awk -v name="shardroot_archive_$1" '$1 == name { print $2 + 0 }'; }
epoch() { curl -fs "127.0.0.1:$port/v1/root" | jq .epoch; }
catch_up() {
	local epoch
	epoch=$(epoch)
	((cell % 2 == 0)) || until (($(metric epoch) + 0 >= epoch)); do sleep 0.1; done
}

await_start() {
	until grep -qs '^ready' "$work/out-$cell"; do
		kill -0 "${clusters[cell]}"
		sleep 0.2
	done
}

# set_apart starts the archive again, with its bucket and its cores.
set_apart() {
	local folder pid pinned=(env)
	folder=$(dirname "$(field archive data_dir)") pid=$(field archive pid)
	kill "$pid"
	while kill -0 "$pid" 2>/dev/null; do sleep 0.1; done
	if [ -n "${WEED:-}" ]; then
		"$scripts/machines.sh" small bucket $((PORT + 10)) "$work/bucket:40" >"$work/bucket.log" 2>&1 &
		others+=($!)
		export AWS_ACCESS_KEY_ID=bench AWS_SECRET_ACCESS_KEY=bench AWS_REGION=us-east-1 AWS_ENDPOINT_URL=http://127.0.0.1:$((PORT + 10))
		curl -fs --retry 60 --retry-delay 1 --retry-all-errors --aws-sigv4 aws:amz:us-east-1:s3 --user bench:bench \
			--header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' --request PUT "$AWS_ENDPOINT_URL/backups" >/dev/null
		"$program" set-bucket "$(dirname "$folder")" s3://backups/registry >/dev/null
	fi
	[ -z "${ARCHIVE_CPUS:-}" ] || pinned=(taskset -c "$ARCHIVE_CPUS")
	"${pinned[@]}" "$program" archive --dir "$folder" --memory "$MEMORY" --cores "$("${pinned[@]}" nproc)" --pprof-port $((PORT + 20)) 2>"$work/archive.log" &
	others+=($!)
	echo $! >"$work/pid-$cell-archive"
}

preload() {
	local began=$EPOCHREALTIME ended
	bench --duration 0 >/dev/null
	ended=$EPOCHREALTIME
	catch_up
	((cell % 2 == 0)) || echo "$began $ended $(all_ticks)" | awk -v records="$RECORDS" -v tick="$tick" '{
		printf "preload: %.0f records a second, archive %.1f us, done %.0f s after its end\n", records / ($2 - $1), $6 * tick / records, $3 - $2 }'
	sleep 10 # Its compactions end.
}

measure() {
	local before after load profiles=() share age ages=()
	bench --round 1 --rate "$RATES" --start-at "$start" --duration "$((SECONDS_EACH + 4))s" >"$work/report-$cell" &
	load=$!
	sleep $((start + 3 - EPOCHSECONDS))
	before=$(all_ticks)
	for ((node = 0; node < NODES; node++)); do
		curl -so "$work/profile-$cell-$node" "127.0.0.1:$((port + 50 + node))/debug/pprof/profile?seconds=$SECONDS_EACH" &
		profiles+=($!)
	done
	for ((second = 0; second < SECONDS_EACH; second++)); do
		((cell % 2 == 0 || second < 8)) || ages+=("$(metric backup_age_seconds)") # It is as of the last report.
		sleep 1
	done
	after=$(all_ticks)
	wait "$load" "${profiles[@]}"
	age=$(printf '%s\n' 0 "${ages[@]}" | sort -g | tail -1)
	share=$(go tool pprof -top -nodefraction 0 -focus 'Service..Pull' "$program" "$work/profile-$cell"-* 2>/dev/null | awk '/^Showing nodes/ { print $6 + 0 }')
	# An archive that falls behind does less than its work, so its figure counts only beside a young backup.
	echo "$before $after" | awk -v archives=$((cell % 2)) -v tick="$tick" -v share="${share:-0}" -v age="$age" \
		-v rate="$(jq .sealed_per_s "$work/report-$cell")" '{
		each = tick / ($5 - $1) / rate
		printf "archives %d, writes a second %.0f, nodes %.1f us, pulls %.1f %%, sealers %.1f us, archive %.1f us or %.2f of the nodes, oldest backup %.1f s\n",
			archives, rate, ($6 - $2) * each, share, ($7 - $3) * each, ($8 - $4) * each, ($8 - $4) / ($6 - $2), age }' >"$work/result-$cell"
}

tick=$((1000000 / $(getconf CLK_TCK)))
for cell in $cells; do
	port=$((PORT + 100 * cell))
	"$program" dev --dir "$work/$cell" --nodes "$NODES" --archives $((cell % 2)) --cores "$PROCESS_CORES" --shard-numbers $((SHARDS + 1)) --no-merges \
		"${registry_flags[@]}" --max-shards "$SHARDS" "${server_flags[@]}" --port "$port" --pprof-port $((port + 50)) >"$work/out-$cell" &
	clusters[cell]=$!
done
each await_start
((PAIRS)) || set_apart
each preload
start=$((EPOCHSECONDS + 3))
each measure
sort "$work"/result-* | awk '{ print; sum[$2 + 0] += $8 } END { if (sum[0]) printf "an archive adds %.2f%% to the nodes\n", 100 * (sum[1] / sum[0] - 1) }'
