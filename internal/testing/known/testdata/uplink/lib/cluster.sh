# shellcheck shell=bash
# Shared by the scripts about slow links. Machine N is $NET.N, with its ports from PORT+10*N.
# A script that sets OWN_NETWORK=1 first runs in a network namespace of its own, which needs root.
set -u
SR=${SR:?set SR to the shardroot program}
PORT=${PORT:-24000}
CONTROL=${CONTROL:-}
NET=127.0.0
unset HTTP_PROXY HTTPS_PROXY NO_PROXY http_proxy https_proxy no_proxy
if [ -n "${OWN_NETWORK:-}" ]; then
	if [ -z "${IN_OWN_NETWORK:-}" ]; then
		unshare -n true || { echo "set-up failed: no network namespace; this script needs root"; exit 2; }
		IN_OWN_NETWORK=1 exec unshare -n bash "$0"
	fi
	NET=10.77.0
	ip link set lo up
	for n in 1 2 3 4 5; do ip addr add $NET.$n/32 dev lo; done
fi
W=$(mktemp -d)
export SHARDROOT_CONFIG=$W/reg/client.json
declare -A PID

cleanup() {
	local p
	for p in "${PID[@]}"; do kill -CONT "$p" $(pgrep -P "$p") 2>/dev/null; kill "$p" 2>/dev/null; done
	for p in "${PID[@]}"; do wait "$p" 2>/dev/null; done
	[ -n "${KEEP:-}" ] || rm -rf "$W"
}
trap cleanup EXIT
trap 'exit 2' INT TERM

broken() { echo "set-up failed: $*"; exit 2; }
bug() { echo "BUG: $*"; exit 1; }
fine() { echo "ok: $*"; exit 0; }
dir() { echo "$W/reg/machines/$NET.$1"; }
port() { echo $((PORT + 10 * $1)); }

# cluster "NODES,SEALERS ..." FLAGS...: creates a registry with one pair for each machine, and starts it.
cluster() {
	local n=0 pair
	echo host,nodes,sealers,port >"$W/machines.csv"
	for pair in $1; do n=$((n + 1)); echo "$NET.$n,$pair,$(port $n)" >>"$W/machines.csv"; done
	shift
	"$SR" init --dir "$W/reg" --machines "$W/machines.csv" --shards 12 --max-shards 12 --slots 256 "$@" >"$W/init.log" 2>&1 ||
		broken "init: $(cat "$W/init.log")"
	start $(seq $n)
	ready $(seq $n)
	within 60 "$SR" put ready yes >/dev/null 2>&1 || broken "the registry takes no write"
}

start() {
	local n
	for n; do
		"$SR" serve "$(dir "$n")" --memory 256MiB --cores 1 >>"$W/log.$n" 2>&1 & PID[$n]=$!
	done
}

ready() {
	local n
	local -A waits
	for n; do "$SR" ready "$(dir "$n")" --timeout 90s >/dev/null 2>&1 & waits[$n]=$!; done
	for n; do wait "${waits[$n]}" || broken "machine $n is not ready: $(tail -3 "$W/log.$n")"; done
}

# within SECONDS COMMAND...: repeats the command until it succeeds.
within() {
	local end=$((SECONDS + $1))
	shift
	until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep 0.3; done
}

# far_machine: makes a second namespace, joined by the link "near" (this end) and "far". `far COMMAND` runs there.
far_machine() {
	unshare -n sleep 3000 & PID[far]=$!
	within 5 eval '[ "$(readlink /proc/${PID[far]}/ns/net)" != "$(readlink /proc/$$/ns/net)" ]' &&
		ip link add near type veth peer name far netns "${PID[far]}" &&
		ip addr add 10.77.1.1/24 dev near && ip link set near up &&
		far ip link set lo up && far ip addr add 10.77.1.2/24 dev far && far ip link set far up &&
		far ip route add default via 10.77.1.1 || broken "the link to the far machine"
}
far() { nsenter -t "${PID[far]}" -n "$@"; }
