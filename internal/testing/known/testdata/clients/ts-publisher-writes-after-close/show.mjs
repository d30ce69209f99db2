// A publisher is closed while its first packets to the write ports are being lost. The network is back 0.2 s later.
// In the control the connection is made, and it is the handshake's packets that are lost.
import { execFileSync } from "node:child_process";
import { behaves, bug, cluster, CONTROL, publisherLibrary, sleep, timed } from "../lib/lib.mjs";

const c = await cluster("--nodes", "3", "--sealers", "1", "--shards", "4", "--slots", "32");
const { Publisher } = await publisherLibrary();
const publisher = await Publisher.create(c.config);
const ports = c.nodes.map((node) => new URL(node.write_url).port).join(", ");
execFileSync("nft", ["-f", "-"], { input: `table inet cut { chain in { type filter hook input priority 0;
  tcp dport { ${ports} } ${CONTROL ? "tcp flags & psh == psh" : ""} drop
}; }\n` });
const put = publisher.put("a", "1");
await sleep(1500);
publisher.close();
const ended = timed(() => put);
await sleep(200);
execFileSync("nft", ["flush", "ruleset"]);
const { outcome, seconds } = await ended;
await sleep(6000);
if ((await c.cli(["get", "a"])).code === 0) bug(`a write that had not left at close() was sent afterwards, and is in the registry; its put ended ${seconds} s after close() as ${outcome}`);
behaves(`the put ended ${seconds} s after close() as ${outcome}, and nothing was written`);
