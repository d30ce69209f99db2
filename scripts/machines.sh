#!/usr/bin/env bash
# Runs a benchmark shape on many Linux machines, one step at a time. Give every step the
# same variables: PROGRAM, SEED, NODES (in all), and any others of shapes.sh.
#
#   machines.sh SHAPE init FOLDER HOST...             once; then copy FOLDER/machines/HOST to each server,
#                                                     and client.json and authority.pem to each load machine
#   machines.sh SHAPE serve FOLDER                    on each server; it prints the samples of watch.sh
#   machines.sh SHAPE preload CONFIG I/N [flags]      on each of N load machines
#   machines.sh SHAPE run CONFIG I/N ROUND [flags]    the same, at the first of RATES; add one --start-at
#   machines.sh SHAPE report SAMPLES... < REPORTS     joins the last lines of one round's parts
set -euo pipefail
scripts=$(dirname "$0") name=$1 step=$2
shift 2
# shellcheck source=scripts/shapes.sh
. "$scripts/shapes.sh"
shape "$name"

bench() { "${LOADER:-$PROGRAM}" bench --config "$1" --part "$2" --seed "$SEED" "${load_flags[@]}" "${@:3}"; }

case $step in
init)
	"$PROGRAM" init --dir "$1" --nodes-per-machine $((NODES / ($# - 1))) "${registry_flags[@]}" "${@:2}"
	;;
serve)
	folder=$(realpath "$1")
	"$scripts/watch.sh" "$folder"/node-* &
	trap 'kill $(jobs -p) 2>/dev/null' EXIT
	"$PROGRAM" serve "$folder" "${server_flags[@]}" "${@:2}" >&2 &
	wait $!
	;;
preload)
	bench "$@" --duration 0
	;;
run)
	bench "$1" "$2" --round "$3" --rate "${RATES%% *}" --duration "$DURATION" "${@:4}"
	;;
report)
	# Counts and rates add up. Of the latencies, the worst part's are shown.
	jq -cs '. as $parts | reduce (first | del(.failures) | keys_unsorted[]) as $key ({};
			.[$key] = ($parts | map(.[$key]) |
				if $key | test("_per_s$|^(sealed|reads|refused.*|unknown_writes|wrong_answers|proofs_verified)$") then add
				elif $key | endswith("_percent") then add / length
				else max end)) |
		.sealed_per_cpu_s = (.sealed / .server_cpu_s | round) | .failures = ($parts | map(.failures // empty))' | with_samples "$@"
	;;
*)
	echo "there is no step $step; want init, serve, preload, run or report" >&2
	exit 2
	;;
esac
