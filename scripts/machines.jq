# The steps `report` and `faults` of machines.sh. The input is one array of all that the other steps printed.

def tenths: if . then (. * 10 | round) / 10 else . end;
def percent($of): (100000 * . / ([$of, 1] | max) | round) / 1000;
def sum(f): map(f) | add // 0;
def spread: sort | {least: first, median: .[length / 2 | floor], upper_quartile: .[length * 3 / 4 | floor], most: last};

def intervals: map(select(has("round") and (has("started_at") | not)) | .time = .start + .seconds);

# Joins lines of bench that cover so many seconds. A p99 cannot be joined, so it gives the shares that were late.
def joined($seconds):
	def late(f): sum(f.count) as $count | sum(f.late) | percent($count);
	sum(.timed[].count) as $requests | {
		sealed_per_s: (sum(.sealed_per_s * (if has("started_at") then .seconds else 2 end)) / $seconds | round),
		reads_per_s: ((sum(.timed | del(.acks)[].count) - sum(.refused_reads)) / $seconds | round),
		late_percent: {acks: late(.timed.acks), reads: late(.timed.reads), old_reads: late(.timed.old_reads), ranges: late(.timed.ranges)},
		refused_percent: (sum(.refused) | percent($requests)),
		ack_max_ms: (map(.ack_max_ms) | max), max_root_gap_ms: (map(.max_root_gap_ms) | max)
	} | .broken_limits = (.late_percent + {roots: ((.max_root_gap_ms // 0) / 3000), refused: (.refused_percent * 10)} |
		to_entries | map(select(.value > 1)) | sort_by(-.value) | map(.key));

# What some machines did between two times, by the samples of watch.sh.
def machines(which; $from; $to; $sealed_per_s):
	map(select(has("machine") and which and .time >= $from and .time <= $to)) | group_by(.machine) |
	map(sort_by(.time) | select(length > 1)) |
	# A node that restarts counts from zero again.
	def rise(f): map(f) as $counts | [range(1; length) | [$counts[.] - $counts[. - 1], 0] | max] | add;
	def share(f): map(100 * rise(f) / rise(.ticks) | round) | spread;
	def per_write(f): sum(rise(f) / rise(.time)) / ([$sealed_per_s, 1] | max) | round;
	def cores(f): sum(rise(f) / rise(.time) / 100) | tenths;
	{
		count: length, busy_cores: cores(.busy_ticks), node_cores: cores(.node_ticks),
		busy_percent: share(.busy_ticks), stolen_percent: share(.stolen_ticks), node_percent: share(.node_ticks),
		read_bytes_per_write: per_write(.read_bytes), written_bytes_per_write: per_write(.written_bytes),
		sent_bytes_per_write: per_write(.sent_bytes),
		peak_resident_bytes: (map(.[].resident_bytes) | max), least_free_disk_bytes: (map(.[].free_disk_bytes) | min)
	};

def report:
	. as $all | map(select(has("round"))) | group_by([.start, .shape])[] |
	map(select(has("started_at"))) as $ends | ($ends[0].seconds // (map(.seconds) | max)) as $seconds | intervals as $intervals |
	first | {shape, round, rate, start, seconds: $seconds, parts_missing: (.parts - ($ends | length))} +
	(if $ends == [] then $intervals else $ends end | joined($seconds)) + ($ends | {
		wrong_answers: sum(.wrong_answers), unknown_writes: sum(.unknown_writes), proofs_verified: sum(.proofs_verified),
		worst_part: ({ack_p99_ms: map(.ack_p99_ms), read_p99_ms: map(.read_p99_ms), own_late_percent: map(.own_late_percent)} | map_values(max)),
		sealed_per_cpu_s: (if sum(.server_cpu_s) > 0 and sum(.servers_lost) == 0 then sum(.sealed) / sum(.server_cpu_s) | round else null end),
		median_slots_used: (map(.median_slots_used) | max),
		failures: (reduce (.[].failures // {} | to_entries[]) as $cause ({}; .[$cause.key | gsub("[0-9]+"; "N")] += $cause.value)),
		evidence: map(.evidence[]?)
	}) |
	if $seconds > 60 then
		.first_minute = ($intervals | map(select(.seconds <= 60)) | joined(60)) |
		.afterwards = ($intervals | map(select(.seconds > 60 and .seconds <= $seconds)) | joined($seconds - 60))
	else . end |
	. as $run | def during(which): $all | machines(which; $run.start; $run.start + $seconds; $run.sealed_per_s);
	.machines = during(.nodes > 0) | .load_machines = (during(.machine | endswith(":load")) | {busy_percent, stolen_percent});

# Of items in order of time: the seconds from $from to the one after the last that is bad. Null says that it never ended.
def ends(bad; $from):
	(map(bad) | rindex(true)) as $last |
	if length == 0 or $last == length - 1 then null elif $last then .[$last + 1].time - $from | tenths else 0 end;

def faults:
	($ARGS.positional | map(split("=") | {fault: .[0], time: (.[1] | tonumber)}) | sort_by(.time)) as $faults |
	(map(select(has("started_at")) | {key: "\(.shape) \(.start)", value: .seconds}) | from_entries) as $lengths |
	(range($faults | length) as $i | $faults[$i].time as $from | ($faults[$i + 1].time // infinite) as $to |
		def during: map(select(.time > $from and .time <= $to)) | sort_by(.time);
		(intervals | map(select(.seconds <= ($lengths["\(.shape) \(.start)"] // infinite))) | during) as $load |
		($load | group_by(.time) | map({
			time: first.time, reads: sum(.timed | del(.acks)[].count), refused_reads: sum(.refused_reads),
			writes: sum(.timed.acks.count), late_writes: sum(.timed.acks.late)
		})) as $moments |
		(map(select(has("shards_at_risk"))) | during) as $states |
		(map(select(has("root_of"))) | sort_by(.time) | [.[1:], .] | transpose | map(select(.[0]) | {time: .[0].time, gap: (.[0].time - .[1].time)}) | during) as $roots |
		$faults[$i] + {
			slowest_write_ms: ($load | map(.ack_max_ms) | max), refused_writes: ($load | sum(.refused - .refused_reads - .unknown_writes)),
			unknown_writes: ($load | sum(.unknown_writes)), refused_reads: ($load | sum(.refused_reads)),
			late_percent: ($load | joined(1).late_percent),
			max_root_gap_ms: {load: ($load | map(.max_root_gap_ms) | max), recorder: ($roots | map(.gap * 1000 | round) | max)},
			seconds_until: {
				roots: ($roots | max_by(.gap) | if . == null then null elif .gap > 3 then .time - $from | tenths else 0 end),
				first_reads: ($moments | ends(.reads == .refused_reads; $from)),
				"99_percent_of_reads": ($moments | ends(.refused_reads * 100 >= .reads; $from)),
				timely_writes: ($moments | ends(.late_writes * 100 >= .writes; $from)),
				quorums: ($states | ends(.shards_without_quorum + .shards_without_primary > 0; $from)),
				three_copies: ($states | ends(any(.shards_at_risk[]?; .risk != "three_copies"); $from)),
				three_members: ($states | ends(.shards_under_replicated > 0; $from))
			}
		}),
	(.[] | select(has("violations")));
