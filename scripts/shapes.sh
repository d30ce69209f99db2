# shellcheck shell=bash disable=SC2034 # The scripts that source this file use its variables.
# The benchmark shapes of docs/benchmarking.md, for bench.sh and machines.sh.

# shape NAME gives the shape's values to the variables that are not set. It leaves the
# flags of `init` in registry_flags, of the servers in server_flags, and of `bench` in load_flags.
shape() {
	local load=registry
	load_flags=() server_flags=()
	case $1 in
	plain | registry) ;;
	six-core | read-heavy | backfill) # The plain shape, scaled down.
		: "${NODES:=3}" "${SHARDS:=512}" "${PAGE_RECORDS:=48}" "${RECORDS:=4000000}"
		if [ "$1" = read-heavy ]; then
			: "${RATES:=16000}"
			load_flags=(--reads-per-write "${READS_PER_WRITE:-3}")
		elif [ "$1" = backfill ]; then # Only bench.sh sends one.
			: "${RATES:=2000}" "${BACKFILL_RATE:=500000}"
		fi
		;;
	large-values)
		: "${NODES:=3}" "${SHARDS:=64}" "${PAGE_RECORDS:=48}" "${RECORDS:=400000}" "${RATES:=10000}"
		load_flags=(--value-bytes 4096)
		;;
	ascending) # All inserts go to the end of one shard, which keeps splitting.
		: "${NODES:=3}" "${SHARDS:=16}" "${SLOTS:=4096}" "${PAGE_RECORDS:=128}" "${RECORDS:=500000}" "${RATES:=15000}"
		load_flags=(--keys ascending)
		;;
	old-reads)
		: "${NODES:=3}" "${SHARDS:=128}" "${PAGE_RECORDS:=48}" "${RECORDS:=1000000}" "${RATES:=15000}"
		load=old-reads load_flags=(--reads-per-write "${READS_PER_WRITE:-1}")
		;;
	hot-shard)
		: "${SHARDS:=1}" "${MAX_SHARDS:=1}" "${SLOTS:=4096}" "${NODES:=3}" "${RECORDS:=366000}" "${PAGE_RECORDS:=128}" "${DURATION:=30s}"
		load=hot-shard
		;;
	dense | lean)
		: "${NODES:=3}" "${RECORDS:=$((NODES * 32 * 366000))}" "${SLOTS:=4096}" "${PAGE_RECORDS:=128}" "${RATES:=48000}"
		: "${SHARDS:=$(((RECORDS + 365999) / 366000))}" "${MAX_SHARDS:=$SHARDS}"
		local held=$((RECORDS * 3 / NODES)) record_bytes=64
		[ "$1" = dense ] || record_bytes=32
		: "${MEMORY:=$((256 + (held * record_bytes >> 20)))MiB}" "${LIMIT_BYTES:=$((held * 64))}"
		load_flags=(--sorted)
		;;
	full)
		# Each node has its share of 3 billion records and 200,000 sealed writes a second on 240.
		: "${NODES:=15}" "${RECORDS:=$((NODES * 12500000))}" "${RATES:=$((NODES * 945))}" "${MEMORY:=3GiB}" "${DURATION:=10m}"
		# With pages of 128 records these shards would be full, and all would split.
		: "${SHARDS:=$(((RECORDS + 366210) / 366211))}" "${SLOTS:=4096}" "${PAGE_RECORDS:=160}"
		server_flags=(--cores 1) load_flags=(--sorted)
		;;
	hot | kept | txns) # Beside `full` these make the production shape. Each needs a SEED of its own.
		: "${NODES:=15}" "${DURATION:=10m}"
		if [ "$1" = hot ]; then
			: "${RECORDS:=366000}" "${RATES:=$((NODES * 208))}"
			load=hot-shard load_flags=(--hex --prefix "${HOT_PREFIX:-250808}" --write-rate $((NODES < 240 ? 500 : 1000)))
		elif [ "$1" = kept ]; then # Give each part a --prefix whose history is kept.
			: "${RECORDS:=$((NODES * 500))}" "${RATES:=$((NODES * 19))}"
			load=publishes load_flags=(--keys text)
		else
			: "${RECORDS:=$((NODES * 20000))}" "${RATES:=$((NODES * 57))}"
			load=transactions
		fi
		;;
	crowd)
		: "${PUBLISHERS:=1000}" "${RATES:=20000}"
		load_flags=(--publishers "$PUBLISHERS")
		;;
	small)
		: "${NODES:=12}" "${SHARDS:=$((NODES * 8 / 3))}" "${RECORDS:=$((SHARDS * 12000))}" "${RATES:=$((NODES * 140))}" "${MEMORY:=650MiB}"
		server_flags=(--cores 1)
		;;
	*)
		echo "there is no shape $1; want plain, six-core, read-heavy, backfill, large-values, ascending, old-reads, dense, lean, full, hot, kept, txns, crowd, small or hot-shard" >&2
		exit 2
		;;
	esac
	: "${SHARDS:=8192}" "${SLOTS:=512}" "${NODES:=6}" "${RECORDS:=20000000}" "${RATES:=50000}" "${DURATION:=2m}" "${MAX_SHARDS:=0}" "${PORT:=7400}"
	# Pages are about 70% full, so this gives the median shard at least 200 slots.
	: "${PAGE_RECORDS:=$((RECORDS / SHARDS / 150 > 2 ? RECORDS / SHARDS / 150 : 2))}"
	registry_flags=(--port "$PORT" --shards "$SHARDS" --max-shards "$MAX_SHARDS" --slots "$SLOTS" --page-records "$PAGE_RECORDS")
	[ -z "${MEMORY:-}" ] || server_flags+=(--memory "$MEMORY")
	load_flags+=(--json --load "$load" --records "$RECORDS")
	export LIMIT_BYTES
}

# with_samples FILE... adds to the report on standard input what watch.sh saw during its run.
with_samples() {
	jq -c --slurpfile all <(cat "$@") '
		if has("started_at") and .sealed > 0 and ($all | length > 0) then
			. as $run | [$all[] | select(.time >= $run.started_at and .time <= $run.started_at + $run.seconds)] as $samples |
			def per_write(f): $samples | group_by(.node) |
				map(((last | f) - (first | f)) / ([last.time - first.time, 1] | max)) | add / $run.sealed_per_s | round;
			def peak(f): $samples | map(f) | max;
			.nodes = {
				read_bytes_per_write: per_write(.read_bytes), written_bytes_per_write: per_write(.written_bytes),
				peak_resident_bytes: peak(.resident_bytes), peak_file_cache_bytes: peak(.file_cache_bytes),
				peak_memory_bytes: peak(.resident_bytes + .file_cache_bytes), peak_disk_bytes: peak(.disk_bytes)
			}
		else . end'
}

# with_limits CORES adds to the report on standard input the share of so many cores that
# the servers used, and the service limits that they broke, the furthest first.
with_limits() {
	jq -c --argjson cores "$1" '
		.cores_busy_percent = (.server_cpu_s / ([.seconds, 1] | max) / $cores * 100 | round) |
		.broken_limits = ({
			roots: (.max_root_gap_ms / 3000), acks: (.ack_p99_ms / 3000), reads: (.read_p99_ms / 25),
			old_reads: (.old_read_p99_ms / 100), ranges: (.range_p99_ms / 100),
			refused: (.refused * 1000 / ([.sealed + .reads + .refused, 1] | max))
		} | to_entries | map(select(.value > 1)) | sort_by(-.value) | map(.key))'
}
