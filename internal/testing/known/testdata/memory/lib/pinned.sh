# shellcheck shell=bash
# Shared by the scripts about a pinned epoch that is too large for a node.
# shellcheck source=/dev/null
. "$(dirname "${BASH_SOURCE[0]}")/../../commands/lib/cluster.sh"

metric() { curl -s "$(url "$1")/metrics" | awk -v name="shardroot_$2" '$1 == name { print $2 }'; }
empty() { [ "$("$SR" status --json | jq .records)" = 0 ]; }

# pin_and_empty COUNT: puts keys of about 1,000 bytes that start with "a", pins that epoch, and deletes them.
# They ascend, so that one page takes most of them.
pin_and_empty() {
	python3 -c 'import hashlib, sys
for tail in sorted((hashlib.sha256(str(i).encode()).hexdigest() * 16)[:1000] for i in range(int(sys.argv[1]))): print("a" + tail)' "$1" >"$W/keys"
	{ printf 'key\tvalue\n'; sed 's/$/\tv/' "$W/keys"; } | "$SR" import --format tsv - >/dev/null || broken "import"
	PIN=$(epoch)
	"$SR" pin "$PIN" || broken "pin"
	awk '{ printf "{\"at_ms\":%d,\"phase\":\"run\",\"op\":\"delete\",\"key\":\"%s\"}\n", NR / 5, $0 }' "$W/keys" >"$W/trace"
	for _ in 1 2 3; do
		"$SR" bench --trace "$W/trace" >"$W/bench" 2>&1
		within 6 empty && return
	done
	broken "records are left: $(tail -3 "$W/bench")"
}

# peak MACHINE: the most MiB that its node has had resident.
peak() { awk '$1 == "VmHWM:" { print int($2 / 1024) }' "/proc/$(pgrep -P "${PID[$1]}" -f ' node ')/status"; }
