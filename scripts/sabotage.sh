#!/usr/bin/env bash
# Shows that the simulation's checks can fail. It removes one safeguard at a time,
# through a build overlay that leaves the checkout as it is, and requires that the
# simulation's tests then report a broken rule. Arguments go to the test binary.
set -euo pipefail
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
flags=("$@")
status=0

# sabotage NAME RULE [FILE OLD NEW]... replaces each OLD with NEW, and requires a
# failure that matches RULE.
sabotage() {
	local name=$1 rule=$2 overlay= text copy
	shift 2
	rm -rf "$work/internal"
	while [ $# -gt 0 ]; do
		copy=$work/$1
		if [ ! -e "$copy" ]; then
			mkdir -p "$(dirname "$copy")" && cp "$1" "$copy"
			overlay+="${overlay:+,}\"$PWD/$1\":\"$copy\""
		fi
		text=$(<"$copy")
		[[ $text == *"$2"* ]] || { echo "$1 no longer has: $2" && exit 1; }
		printf '%s\n' "${text//"$2"/"$3"}" >"$copy"
		shift 3
	done
	echo "{\"Replace\":{$overlay}}" >"$work/overlay.json"
	go test -vet=off -overlay "$work/overlay.json" -c -o "$work/sim.test" ./internal/testing/sim
	"$work/sim.test" -test.skip Replays "${flags[@]}" >"$work/out" || true
	if grep -Eq "$rule" "$work/out"; then
		echo "== without $name: caught by $(grep -Ec "$rule" "$work/out") tests, $(grep -EB1 "$rule" "$work/out" | grep -c TestSeeds/) of them seeds"
		grep -E -m1 -B1 "$rule" "$work/out"
	else
		echo "== without $name: NOT CAUGHT"
		status=1
	fi
}

sabotage "the fsync" ': (R1|promise 1):' \
	internal/node/wal/wal.go 'err := l.file.SyncData(); err != nil' 'err := error(nil); err != nil'

sabotage "the generation fence" ': R[68]:' \
	internal/sealer/ledger/seal.go 'cut.Generation != s.Generation ||' '' \
	internal/sealer/pool.go 'c.Generation >= shard.Generation &&' '' \
	internal/sealer/pool.go 'c.Generation == shard.Generation &&' ''

sabotage "the second attestation" ': (R2|promise 1):' \
	internal/sealer/ledger/seal.go '!l.twoMembers(s, cut.Primary, cut.Backup) ||' '' \
	internal/sealer/pool.go 'd.by.Node != c.by.Node &&' ''

sabotage "the recovery check" ': R10:' \
	internal/node/replica/replica.go '&& r.base.Data == r.state.Data' '' \
	internal/node/replica/seal.go 'r.base.Data != r.state.Data' 'false' \
	internal/node/replica/seal.go 'last.Data != r.state.Data' 'false'

exit $status
