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
