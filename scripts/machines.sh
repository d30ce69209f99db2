#!/usr/bin/env bash
# Runs a benchmark shape on many Linux machines, one step at a time. Give every step the
# same variables: PROGRAM, SEED, NODES (in all), and any others of shapes.sh.
#
#   machines.sh SHAPE STEP ...
#
# On one machine:
#   init FOLDER HOST...        makes the registry. Sealers share those hosts, or run alone on SEALER_HOSTS
#   offer FOLDER ADDRESS PORT  beside that, serves FOLDER with all its secrets to whoever reaches the port
# On each server:
#   fetch URL FOLDER HOST      copies that host's folder, and its share of the key while init makes it.
#                              With LARGE_DISK, a folder, the stores and the sealers' key are kept there
#   serve FOLDER [flags]       prints a sample of the machine every 5 s, and logs to standard error
#   churn FOLDER SPAN AWAY     within SPAN seconds a tenth of its nodes each fall silent for AWAY seconds, and then start again
#   profile PORT SECONDS FILE  saves a CPU profile of the process that was given --pprof-port PORT
#   warnings < LOG             counts the log's warnings and errors by kind
# On the archives' machine, which has the operator's keys:
#   bucket PORT FOLDER:GIB...  runs SeaweedFS, which WEED names, on eight ports of loopback, with so much room in each folder
#   archive CONFIG FOLDER PORT HOST [flags]   adds an archive that backs up to that bucket. The flags are those of `invite`. Then `serve` it
# On each of N load machines, beside `watch.sh --machine load`:
#   fetch URL FOLDER           copies client.json, which is the CONFIG below, and the operator's keys
#   preload CONFIG I/N [flags]
#   run CONFIG I/N ROUND TIME [flags]   from that Unix time, one round for each of RATES, GAP seconds apart
# On a machine that watches:
#   observe CONFIG             prints the status every 2 s, and 1 s more for each 2,000 NODES, until it is stopped
#   record CONFIG FILE [flags] records a history, and prints its verdict and when each root came
# With all that those steps printed, in any order, on standard input (this needs jq):
#   report                     joins each round's parts, and shows its first minute by itself
#   faults NAME=TIME...        what each fault, made at that Unix time, cost until the next
set -euo pipefail
scripts=$(dirname "$0") name=$1 step=$2
shift 2
# shellcheck source=scripts/shapes.sh
. "$scripts/shapes.sh"
shape "$name"

bench() { "${LOADER:-$PROGRAM}" bench --config "$1" --part "$2" --seed "$SEED" "${load_flags[@]}" "${@:3}"; }
get() { curl --silent --fail --connect-timeout 10 --retry 3 "$@"; }
names() { get "$1/" | sed -n 's/^<li><a href="\([^"]*\)".*/\1/p'; }

# pull URL FOLDER copies those of the files named on standard input that FOLDER lacks.
pull() {
	mkdir -p "$2"
	while read -r file; do [ -e "$2/$file" ] || echo "$1/$file"; done |
		xargs -r -n 100 curl --silent --parallel --parallel-max 8 --no-progress-meter --fail --fail-early --retry 3 --remove-on-error --remote-name-all --output-dir "$2"
}

pull_tree() {
	local entries folder
	entries=$(names "$1")
	sed '/\/$/d; /^$/d' <<<"$entries" | pull "$1" "$2"
	for folder in $entries; do [[ $folder != */ ]] || pull_tree "$1/${folder%/}" "$2/${folder%/}"; done
}

# on_large_disk PATH NAME makes PATH a link to a folder of that name there.
on_large_disk() { [ -z "${LARGE_DISK:-}" ] || { mkdir -p "$(dirname "$1")" "$LARGE_DISK/$2" && ln -sfn "$LARGE_DISK/$2" "$1"; }; }

case $step in
init)
	{
		echo host,nodes,sealers
		for host in "${@:2}"; do echo "$host,$((NODES / ($# - 1))),0"; done
		for host in ${SEALER_HOSTS:-}; do echo "$host,0,1"; done
	} | "$PROGRAM" init --dir "$1" "${registry_flags[@]}" ${SHARD_NUMBERS:+--shard-numbers "$SHARD_NUMBERS"} --machines /dev/stdin
	# A machine with a hundred nodes has hundreds of small files, and all machines fetch at once.
	for host in "${@:2}"; do
		compgen -G "$1/machines/$host/sealer-*" >/dev/null || tar -C "$1/machines/$host" -czf "$1/machines/$host.tgz" .
	done
	touch "$1/made"
	echo "made after $SECONDS s"
	;;
offer)
	exec python3 -m http.server --protocol HTTP/1.1 --directory "$1" --bind "$2" "$3" 2>/dev/null
	;;
fetch)
	umask 077
	url=$1 folder=$2 host=${3:-} seat=0 seats=0
	for sealer in ${SEALER_HOSTS:-}; do
		((++seats))
		[ "$sealer" != "$host" ] || seat=$seats
	done
	((seat == 0)) || on_large_disk "$folder/sealer-$seat/key" key
	until get "$url/made"; do
		# init writes the whole key into the first sealer's folder, and deals it out at the end.
		# Whatever this guess at a share misses, the copy below brings.
		if ((seat > 0)); then
			slices=$url/machines/${SEALER_HOSTS%% *}/sealer-1/key/slices
			names "$slices" | awk -v seat="$seat" -v seats="$seats" '/^[0-9]+$/ && (seat - 1 - $1 % seats + seats) % seats < 3' |
				pull "$slices" "$folder/sealer-$seat/key/slices" || true
		fi
		sleep 2
	done
	if [ -z "$host" ]; then
		printf '%s\n' client.json authority.pem operator.pem | pull "$url" "$folder"
	else
		mkdir -p "$folder"
		if get --head "$url/machines/$host.tgz" >/dev/null; then
			get --output "$folder/all.tgz" "$url/machines/$host.tgz"
			tar -C "$folder" -xzf "$folder/all.tgz"
			rm "$folder/all.tgz"
		else
			pull_tree "$url/machines/$host" "$folder"
		fi
		for node in "$folder"/node-*; do [ ! -d "$node" ] || on_large_disk "$node/data/pages" "${node##*/}"; done
		sync
	fi
	echo "fetched after $SECONDS s"
	;;
serve)
	folder=$(realpath "$1")
	"$scripts/watch.sh" --machine "$folder" &
	trap 'kill $(jobs -p) 2>/dev/null' EXIT
	"$PROGRAM" serve "$folder" "${server_flags[@]}" "${@:2}" >&2 &
	wait $!
	;;
churn)
	folder=$(realpath "$1") span=$2 away=$3
	mapfile -t nodes < <(pgrep -f -- " node --dir $folder/node-" | shuf)
	for pid in "${nodes[@]:0:${#nodes[@]}/10}"; do
		# Nobody hears of a node that is paused, and serve starts one that is killed.
		ms=$((SRANDOM % ((span - away) * 1000 + 1)))
		{ sleep "${ms}e-3" && kill -STOP "$pid" && sleep "$away" && kill -KILL "$pid"; } &
	done
	wait
	;;
profile)
	get --output "$3" "http://127.0.0.1:$1/debug/pprof/profile?seconds=$2"
	;;
bucket)
	port=$1 folders=() volumes=() ports=()
	for place in "${@:2}"; do
		mkdir -p "${place%:*}"
		folders+=("$(realpath "${place%:*}")") volumes+=($((${place##*:} * 2)))
	done
	for service in s3 master volume filer; do ports+=("-$service.port=$port" "-$service.port.grpc=$((port + 1))") port=$((port + 2)); done
	cd "${folders[0]}"
	echo '{"identities":[{"name":"bench","credentials":[{"accessKey":"bench","secretKey":"bench"}],"actions":["Admin"]}]}' >s3.json
	IFS=,
	exec "${WEED:-weed}" server "-dir=${folders[*]}" "-volume.max=${volumes[*]}" "${ports[@]}" -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none \
		-master.volumeSizeLimitMB=512 -volume.minFreeSpace=0 -filer.localSocket=filer.sock -s3 -s3.config=s3.json -s3.localSocket=s3.sock -s3.port.iceberg=0
	;;
archive)
	export AWS_ACCESS_KEY_ID=bench AWS_SECRET_ACCESS_KEY=bench AWS_REGION=us-east-1 AWS_ENDPOINT_URL=http://127.0.0.1:$3
	s3() { get --retry 60 --retry-delay 1 --retry-all-errors --aws-sigv4 aws:amz:us-east-1:s3 --user bench:bench --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$@" >/dev/null; }
	s3 "$AWS_ENDPOINT_URL/"
	s3 --retry 0 --head "$AWS_ENDPOINT_URL/backups" || s3 --request PUT "$AWS_ENDPOINT_URL/backups"
	invitation=$("$PROGRAM" --config "$1" invite "$4" --archive --bucket s3://backups/registry "${@:5}")
	"$PROGRAM" join --no-serve "$2" "$invitation"
	;;
warnings)
	sed -nE 's/.*level=(WARN|ERROR) msg=("[^"]*"|[^ ]*).*/\1 \2/p; /^(panic|fatal error)/p' | sort | uniq -c | sort -rn
	;;
preload)
	bench "$@" --duration 0
	;;
run)
	seconds=$(($(sed -E 's/h/*3600+/; s/m/*60+/; s/s/+/' <<<"$DURATION")0)) round=$3 start=$4 status=0
	for rate in $RATES; do
		bench "$1" "$2" --round "$round" --start-at "$start" --rate "$rate" --duration "$DURATION" --interval 2s "${@:5}" |
			sed -u "s/^{/{\"shape\":\"$name\",\"round\":$round,\"rate\":$rate,\"start\":$start,\"part\":${2%/*},\"parts\":${2#*/},/" || status=$?
		((++round, start += seconds + ${GAP:-40}))
	done
	exit "$status"
	;;
observe)
	while sleep $((2 + NODES / 2000)); do
		if state=$(timeout $((5 + NODES / 2000)) "$PROGRAM" --config "$1" --json status 2>/dev/null); then echo "{\"time\":$EPOCHSECONDS,${state#?}"; fi
	done
	;;
record)
	"$PROGRAM" --config "$1" record "$2" --duration "$DURATION" --rate 50 --audit-interval 1m --audit-shards 1 "${@:3}" >&2 || true
	status=0
	"$PROGRAM" --json check "$2" || status=$?
	began=$(date +%s.%3N -d "$(sed -nE '1s/.*"time":"([^"]*)".*/\1/p; q' "$2")")
	sed -nE 's/^\{"ms":([0-9]+),"root":\{"epoch":([0-9]+).*/\1 \2/p' "$2" |
		awk -v began="$began" '$2 > newest { newest = $2; printf "{\"time\":%.3f,\"root_of\":%d}\n", began + $1 / 1000, $2 }'
	exit "$status"
	;;
report | faults)
	jq -cs -L "$scripts" "include \"machines\"; $step" --args "$@"
	;;
*)
	echo "there is no step $step; see the top of $0" >&2
	exit 2
	;;
esac
