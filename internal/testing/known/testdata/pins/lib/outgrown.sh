# shellcheck shell=bash
# Shared by the scripts about nodes that have outgrown their memory.
# shellcheck source=/dev/null
. "$(dirname "${BASH_SOURCE[0]}")/../../commands/lib/cluster.sh"

# long_keys PREFIX COUNT: ascending keys of about 1,000 bytes, so that one page takes most of them.
long_keys() {
	python3 -c 'import hashlib, sys
for tail in sorted((hashlib.sha256(str(i).encode()).hexdigest() * 16)[:1000] for i in range(int(sys.argv[2]))): print(sys.argv[1] + tail)' "$1" "$2"
}

# load FILE: gives each key in the file a value.
load() {
	{ printf 'key\tvalue\n'; sed 's/$/\tv/' "$1"; } | "$SR" import --format tsv - >/dev/null || broken "import"
}

metric() { curl -s "$(url "$1")/metrics" | awk -v name="shardroot_$2" '$1 == name { print $2 }'; }
count() { "$SR" status --json | jq ".$1"; }

# peak MACHINE: the most MiB that its node has had resident.
peak() { awk '$1 == "VmHWM:" { print int($2 / 1024) }' "/proc/$(pgrep -P "${PID[$1]}" -f ' node ')/status"; }

# add MACHINE: invites a new machine with one node, and starts it.
add() {
	local invitation
	invitation=$("$SR" invite "127.0.0.$1" --port "$(port "$1")" 2>"$W/join") &&
		"$SR" join --no-serve "$(dir "$1")" "$invitation" >"$W/join" 2>&1 || broken "join: $(cat "$W/join")"
	start "$1"
}
