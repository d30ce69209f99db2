#!/usr/bin/env bash
# It needs root, for a network namespace in which its firewall rules touch nobody else.
if [ -z "${IN_OWN_NETWORK:-}" ]; then
	unshare -n true || { echo "set-up failed: no network namespace; this script needs root"; exit 2; }
	IN_OWN_NETWORK=1 exec unshare -n bash "$0"
fi
ip link set lo up
. "$(dirname "$0")/../lib/node.sh"
show
