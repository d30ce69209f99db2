#!/usr/bin/env bash
# Checks on real processes that service comes back by itself after a fault or a burst, while the
# load lasts. It needs Linux and jq. Each cell of the table takes two minutes, on a new cluster.
#
#   scripts/recovery.sh [LOAD[=PEAK]...]
#
# The loads are plain, transactions, history and mixed. Each runs at 70% of its peak, in keys a
# second, which is measured first unless it is given. TRIGGERS names some of restart, burst, overload,
# pause, loss and leader, and REPEATS says how often. Each cell gets a line of JSON.
#
# A cell passes if, from 60 to 80 s after its trigger has ended, 99% of the requests meet their
# limits and no shard fails over. No node may be banned, and no answer wrong, at any time. On a
# machine too noisy to time reads, KINDS=acks leaves out their limits, but not their refusals.
# An overload is three times the peak for a minute, and then half of it. Its cell also needs 90% of the
# peak to be sealed in the overload's last 20 s, and is judged from 15 s after it.
# If no rate from FROM up keeps the limits there, raise PEAK_LATE_PERCENT. That only makes the loads heavier.
#
# SERVER_CORES and LOAD_CORES keep the two apart, or an overload's senders would take the servers' time.
# PROGRAM, NODES, SHARDS, MEMORY and PORT choose the cluster. KEEP names a folder for the reports and
# logs. A restart finds the file cache cold unless TMPDIR is in memory.
set -euo pipefail
: "${TRIGGERS:=restart burst overload pause loss leader}" "${REPEATS:=1}" "${KINDS:=acks reads old_reads ranges}"
: "${NODES:=10}" "${SHARDS:=64}" "${MEMORY:=768MiB}" "${PORT:=7400}" "${FROM:=2000}" "${PEAK_LATE_PERCENT:=1}"
own_cores=$(taskset -pc $$ | awk '{ print $NF }')
on_server_cores=(taskset -c "${SERVER_CORES:-$own_cores}")
warm_up=15 grace=60 overload_grace=15 judged=20

work=$(mktemp -d)
cluster=$work/cluster servers=() senders=()
stop() {
	for pid in "${senders[@]}" "${servers[@]}"; do kill "$pid" 2>/dev/null || true; done
	wait
	servers=() senders=()
	rm -rf "$cluster" "$work"/*.jsonl
}
trap 'stop; rm -rf "$work"' EXIT
if [ -z "${PROGRAM:-}" ]; then
	PROGRAM=$work/shardroot
	CGO_ENABLED=0 go build -C "$(dirname "$0")/.." -o "$PROGRAM" ./cmd/shardroot
fi
shardroot=(taskset -c "${LOAD_CORES:-$own_cores}" "$PROGRAM" --config "$cluster/client.json" --json)

# A quarter of the shards are for the keys whose history is kept, and the rest for random ones.
seq -f 'kept/%05.0f' 0 19999 >"$work/names"
{
	od -An -v -tx1 -w11 "$work/names" | cut -c-30
	head -c 480000 /dev/urandom | od -An -v -tx1 -w8
} | tr -d ' ' >"$work/sample"

# streams LOAD prints the streams of a load, each with its percent of the rate.
streams() {
	case $1 in
	plain | transactions | history) echo "$1:100" ;;
	mixed) echo plain:40 transactions:30 history:20 hot:10 ;;
	*) echo "there is no load $1; want plain, transactions, history or mixed" >&2 && exit 2 ;;
	esac
}

# send NAME LOAD RATE flags... starts a load, whose reports go to NAME-*.jsonl. A burst has keys of its own.
send() {
	local stream rate records seed=1 flags
	[ "$1" != burst ] || seed=11
	for stream in $(streams "$2"); do
		rate=$(($3 * ${stream#*:} / 100)) seed=$((seed + 1)) records=$((SHARDS * 100))
		[[ $stream != plain* && $stream != transactions* ]] || records=$((SHARDS * 1500))
		case ${stream%:*} in
		plain) flags=(--load registry --publishers 2 --rate "$rate" --reads-per-write 0.05) ;;
		transactions) flags=(--load transactions --rate "$rate" --reads-per-write 0.05) ;;
		history) flags=(--load append --keys "$work/names" --rate "$rate" --reads-per-write 0.05) ;;
		hot) flags=(--load hot-shard --prefix hot/ --rate "$rate" --write-rate "$rate") ;;
		esac
		"${shardroot[@]}" bench --seed "$seed" --records "$records" "${flags[@]}" "${@:4}" >"$work/$1-${stream%:*}.jsonl" &
		senders+=($!)
	done
}

# finish waits for the loads, and fails if one has.
finish() {
	local pid status=0
	for pid in "${senders[@]}"; do wait "$pid" || status=1; done
	senders=()
	jq -c '.evidence[]?' "$work"/*.jsonl >&2
	return $status
}

# start LOAD makes a cluster, and preloads it. With fewer pages than an epoch has keys, one conflict would drop most transactions.
start() {
	: >"$work/dev.out"
	"${on_server_cores[@]}" "$PROGRAM" dev --dir "$cluster" --port "$PORT" --nodes "$NODES" --shards "$SHARDS" --max-shards "$SHARDS" --no-merges \
		--shard-numbers $((SHARDS * 3 / 2)) --slots 1024 --page-records 4 \
		--cores 1 --memory "$MEMORY" --replace-after 20s --hex --sample "$work/sample" >"$work/dev.out" 2>&1 &
	servers+=($!)
	until grep -q '^ready' "$work/dev.out"; do
		kill -0 $! || { cat "$work/dev.out" >&2 && exit 2; }
		sleep 0.2
	done
	[[ $(streams "$1") != *history* ]] || "${shardroot[@]}" keep-history kept/ >/dev/null
	send preload "$1" 1000 --duration 0
	finish
}

# late_percent prints the worst share of late requests of any kind, in the reports on standard input.
late_percent() {
	jq -s --arg kinds "$KINDS" '. as $all | def share(late; count): ($all | map(late) | add) / ([($all | map(count) | add), 1] | max);
		if length == 0 then 100 else
			[($kinds | split(" ")[]) as $kind | share(.timed[$kind].late; .timed[$kind].count)] +
			[share(.refused_reads; .timed | .reads.count + .old_reads.count + .ranges.count)] | max * 10000 | round / 100
		end'
}

# measure_peak LOAD sets peak to the highest rate that keeps the limits, trying rates a quarter apart until two in a row do not.
measure_peak() {
	local rate=$FROM round=0 misses=0 late
	start "$1"
	for ((peak = 0; misses < 2; rate = rate * 5 / 4)); do
		send peak "$1" "$rate" --round $((++round)) --duration 16s
		finish
		late=$(cat "$work"/peak-*.jsonl | late_percent)
		echo "$1 at $rate a second: $late% late" >&2
		if jq -en "$late <= $PEAK_LATE_PERCENT" >/dev/null; then peak=$rate misses=0; else misses=$((misses + 1)); fi
	done
	stop
	((peak > 0)) || { echo "no rate keeps the limits; lower FROM" >&2 && exit 2; }
}

processes() { jq -r "$1" "$cluster/processes.json"; }
some_nodes() { processes "map(select(.role == \"node\"))[:$(((NODES + $1 / 2) / $1))][].pid"; }
logged() { processes '.[] | select(.role == "sealer").log' | xargs -d '\n' cat | grep -cE "$1" || true; }
sleep_until() { sleep $(($1 > EPOCHSECONDS ? $1 - EPOCHSECONDS : 0)); }

declare -A trigger_seconds=([restart]=5 [burst]=20 [overload]=60 [pause]=10 [loss]=0 [leader]=0)

# pull TRIGGER END has a trigger last until that time.
pull() {
	local i command
	case $1 in
	restart)
		processes '.[].pid' | xargs kill -KILL
		find "$cluster" -type f -size +16k -exec dd of={} oflag=nocache conv=notrunc,fdatasync count=0 status=none \;
		sleep_until "$2"
		for i in $(processes 'keys[]'); do
			mapfile -t command < <(processes ".[$i].command[]")
			"${on_server_cores[@]}" "${command[@]}" >>"$(processes ".[$i].log")" 2>&1 &
			servers+=($!)
		done
		;;
	pause)
		some_nodes 3 | xargs kill -STOP
		sleep_until "$2"
		some_nodes 3 | xargs kill -CONT
		;;
	loss) some_nodes 10 | xargs kill -KILL ;;
	leader) processes ".[] | select(.name == $("${shardroot[@]}" status | jq .leader)).pid" | xargs kill -KILL ;;
	esac
}

# between FIRST LAST FILE... prints the reports of the intervals between those seconds of a run.
between() { jq -c "select((has(\"started_at\") | not) and .seconds > $1 and .seconds <= $2)" "${@:3}"; }

# cell LOAD TRIGGER prints the line of one run.
cell() {
	local rate=$((peak * 70 / 100)) ended=$((warm_up + trigger_seconds[$2])) began failovers checked=true
	local from=$((ended + grace)) more=0 held=null
	case $2 in
	burst) more=$((2 * rate)) ;;
	overload) rate=$((peak / 2)) more=$((peak * 5 / 2)) from=$((ended + overload_grace)) ;;
	esac
	local until=$((from + judged))
	start "$1"
	if ((more > 0)); then send burst "$1" 1000 --duration 0 && finish; fi
	began=$((EPOCHSECONDS + 4))
	send load "$1" "$rate" --round 1 --start-at "$began" --duration $((until + 1))s --interval 5s
	((more == 0)) || send burst "$1" "$more" --round 1 --start-at $((began + warm_up)) --duration "${trigger_seconds[$2]}s" --interval 5s
	sleep_until $((began + warm_up))
	pull "$2" $((began + ended))
	sleep_until $((began + from))
	failovers=$(logged 'primaries fail over')
	sleep_until $((began + until))
	failovers=$(($(logged 'primaries fail over') - failovers))
	finish || checked=false

	local reports=("$work"/load-*.jsonl)
	if [ "$2" = overload ]; then
		held=$({
			between $((ended - judged)) "$ended" "${reports[@]}"
			between $((ended - warm_up - judged)) $((ended - warm_up)) "$work"/burst-*.jsonl
		} | jq -s "(map(.sealed_per_s + .superseded_per_s) | add // 0) * 5 * 100 / $((peak * judged)) | round")
	fi
	jq -cn --argjson held "$held" --arg load "$1" --arg trigger "$2" --argjson rate "$rate" --argjson checked "$checked" --argjson failovers "$failovers" \
		--argjson before "$(between 5 "$warm_up" "${reports[@]}" | late_percent)" \
		--argjson after "$(for file in "${reports[@]}"; do between "$from" "$until" "$file" | late_percent; done | jq -s max)" \
		--argjson answered "$(between "$from" "$until" "${reports[@]}" | jq -s "(map(.timed.acks.count) | add // 0) * 100 / $((rate * judged)) | round")" \
		--argjson wrong "$(jq -s 'map(select(has("started_at")).wrong_answers) | add' "$work"/*.jsonl)" \
		--argjson bans "$(logged 'loses the shard|ignores a write')" '{
			$load, $trigger, $rate, late_before_percent: $before, late_after_percent: $after, answered_percent: $answered, sealed_in_overload_percent: $held, $failovers, $bans, $wrong, $checked,
			passed: ($checked and $after <= 1 and $answered >= 85 and ($held // 100) >= 90 and $failovers + $bans + $wrong == 0)
		}' | tee -a "$work/table"
	if [ -n "${KEEP:-}" ]; then
		mkdir -p "$KEEP/$1-$2-$began"
		processes '.[].log' | xargs -d '\n' tail -n +1 >"$KEEP/$1-$2-$began/logs"
		cp "$work"/*.jsonl "$KEEP/$1-$2-$began"
	fi
	stop
}

(($# > 0)) || set -- plain transactions history mixed
for trigger in $TRIGGERS; do : "${trigger_seconds[$trigger]?is no trigger; want restart, burst, overload, pause, loss or leader}"; done
for load; do streams "${load%=*}" >/dev/null; done
for load; do
	if [[ $load == *=* ]]; then peak=${load#*=}; else measure_peak "$load"; fi
	for trigger in $TRIGGERS; do
		for _ in $(seq "$REPEATS"); do cell "${load%=*}" "$trigger"; done
	done
done
jq -es 'all(.passed)' "$work/table" >/dev/null
