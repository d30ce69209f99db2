import { execFileSync } from "node:child_process";
import { cluster, CONTROL, forward, getJSON, library, need, PORT, serve, sleep, verdict } from "../lib/lib.mjs";

const { Client } = await library();
const c = await cluster(4, 1);
await sleep(6000); // Primaries go on moving for a while after a start.
const { nodes, routes: [route] } = await getJSON(`${c.nodes[0].url}/v1/map`);
const primary = nodes.find((n) => n.id === route.primary);
const backup = nodes.find((n) => n !== primary && route.members.includes(n.id));
const stranger = nodes.find((n) => !route.members.includes(n.id));

// The primary's read port gives false proofs of many keys. The three other nodes are honest.
await serve(PORT + 100, async (url, body, request) => {
  const reply = await forward(backup.url, url, body, request);
  if (url.pathname === "/v1/keys" && reply.status === 200) reply.body[reply.body.length - 1] ^= 1;
  return reply;
});
execFileSync("nft", ["-f", "-"], { input: `table ip liar { chain out { type nat hook output priority -100;
  tcp dport ${new URL(primary.url).port} redirect to ${PORT + 100}
}; }\n` });

const client = await Client.create({ registryKey: c.config.registry_key, nodes: [(CONTROL ? backup : stranger).url] });
need((await client.get("k")).present, "a read of one key does not work");
let [failed, failure] = [0, ""];
for (let i = 0; i < 5; i++) {
  await client.getMany(["k", "l"]).catch((error) => {
    failed++;
    failure = error.failures.map((f) => `${f.node}: ${f.error.cause ?? f.error}`).join("; ");
  });
}
verdict(failed > 0, `${failed} of 5 calls of getMany failed, with an honest seed and two honest holders. ${failure}`);
