#!/usr/bin/env bash
# Three machines whose names have an IPv6 and an IPv4 address. The nodes listen on the second.
# The Node.js publisher must write, as the command line does. In the control the names have only the second address.
# It needs root, for a hosts file of its own.
set -u
: "${SR:?give the shardroot program}" "${PORT:=26000}"
broken() { echo "set-up failed: $*"; exit 2; }
if [ -z "${OWN_MOUNTS:-}" ]; then
	unshare -m true || broken "no mount namespace; this script needs root"
	OWN_MOUNTS=1 exec unshare -m bash "$0"
fi
W=$(mktemp -d) || exit 2
serve=()
trap '[ ${#serve[@]} = 0 ] || kill "${serve[@]}" 2>/dev/null; wait; rm -rf "$W"' EXIT
trap 'exit 2' INT TERM
. "$(dirname "$0")/../lib/package.sh" "$W"
unset HTTP_PROXY HTTPS_PROXY http_proxy https_proxy
names="a.test b.test c.test"
{ [ "${CONTROL:-}" = 1 ] || echo "::1 $names"; echo "127.0.0.1 localhost $names"; } >"$W/hosts"
mount --bind "$W/hosts" /etc/hosts || broken "mount"

export SHARDROOT_CONFIG=$W/reg/client.json
printf 'host,nodes,sealers,port\na.test,1,1,%s\nb.test,1,1,%s\nc.test,1,1,%s\n' "$PORT" $((PORT + 10)) $((PORT + 20)) >"$W/machines.csv"
"$SR" init --dir "$W/reg" --machines "$W/machines.csv" --shards 4 --max-shards 4 --slots 32 >"$W/log" 2>&1 || broken "init: $(cat "$W/log")"
for name in $names; do
	"$SR" serve "$W/reg/machines/$name" --bind 127.0.0.1 --memory 256MiB --cores 1 >>"$W/log" 2>&1 & serve+=($!)
done
for name in $names; do "$SR" ready "$W/reg/machines/$name" --timeout 60s >/dev/null || broken "$name is not ready: $(tail -3 "$W/log")"; done
"$SR" put from-go yes || broken "the registry takes no write: $(tail -3 "$W/log")"

timeout 60 node --input-type=module - "$JS/publisher.js" "$SHARDROOT_CONFIG" <<-'JS'
	import { readFileSync } from "node:fs";
	const [library, config] = process.argv.slice(2);
	const publisher = await (await import(library)).Publisher.create(JSON.parse(readFileSync(config, "utf8")));
	console.log("it reads:", Buffer.from((await publisher.client.get("from-go")).value).toString());
	console.log(await publisher.put("from-node", "yes"));
	publisher.close();
JS
code=$?
[ $code = 0 ] && "$SR" get from-node >/dev/null && { echo "ok: the publisher's write is stored"; exit 0; }
echo "BUG: the command line writes, and the Node.js publisher does not; its process ended with $code"
exit 1
