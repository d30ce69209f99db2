#!/usr/bin/env bash
# The Node.js publisher writes a value of 1 MB to each of five primaries, over an uplink of 1 Mbit/s, which needs 42 s.
# The control has the same values for one primary. WITH=import has `import` write them; RATE, SIZE and EACH set other loads.
if [ -z "${JS:-}" ]; then # The build needs the machine's own network.
	built=$(mktemp -d) || exit 2
	trap 'rm -rf "$built"' EXIT
	. "$(dirname "$0")/../lib/package.sh" "$built"
	bash "$0"
	exit
fi
OWN_NETWORK=1
. "$(dirname "$0")/../lib/cluster.sh"
cluster "1,1 1,1 1,1 1,0 1,0"
far_machine
far tc qdisc add dev far root tbf rate "${RATE:-1mbit}" burst 32kb latency 200ms || broken tc
curl -s "$(url 1)/v1/map" | jq -c --arg control "$CONTROL" --argjson each "${EACH:-1}" --argjson size "${SIZE:-1000000}" '.routes | unique_by(.primary) as $led | range($each * ($led | length)) |
	{key_hex: ($led[if $control == "" then . % ($led | length) else 0 end].lo_hex + "00\(. + 10)"), value: ("v" * $size)}' >"$W/records"
count=$(wc -l <"$W/records")
[ "$count" -ge 4 ] || broken "too few nodes are primaries"
began=$SECONDS
if [ "${WITH:-}" != import ]; then
	far node --input-type=module - "$JS/publisher.js" "$SHARDROOT_CONFIG" "$W/records" <<-'JS' || broken "the publisher did not run"
		import { readFileSync } from "node:fs";
		const [library, config, records] = process.argv.slice(2);
		const publisher = await (await import(library)).Publisher.create(JSON.parse(readFileSync(config, "utf8")));
		const lines = readFileSync(records, "utf8").trim().split("\n").map((line) => JSON.parse(line));
		const results = await publisher.write(lines.map(({ key_hex, value }) => ({ key: Buffer.from(key_hex, "hex"), value })));
		for (const r of results) console.log(r.outcome, r.reason ?? "", r.detail ?? "");
		publisher.close();
	JS
else
	far "$SR" import --json "$W/records" | tail -2
fi
took=$((SECONDS - began))
sleep 4
stored=$(($(records "") - 1))
[ $stored = "$count" ] || bug "$stored of $count values are stored, and the publisher gave up after $took s"
fine "all $count values are stored after $took s"
