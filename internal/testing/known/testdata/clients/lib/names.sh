# shellcheck shell=bash
# Sourced in place of node.sh. It needs root, for a network and a resolv.conf that nobody else sees.
if [ -z "${IN_OWN_NETWORK:-}" ]; then
	unshare -nm true || { echo "set-up failed: no namespaces; this script needs root"; exit 2; }
	IN_OWN_NETWORK=1 exec unshare -nm bash "$0"
fi
. "$(dirname "$0")/../lib/node.sh"
unset HTTP_PROXY HTTPS_PROXY http_proxy https_proxy
printf 'nameserver 127.0.53.1\nnameserver 127.0.53.2\n' >"$WORK/resolv.conf"
{ ip link set lo up && mount --bind "$WORK/resolv.conf" /etc/resolv.conf; } || { echo "set-up failed: no resolv.conf of its own"; exit 2; }
