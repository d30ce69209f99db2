import fs from "node:fs";
import { at, cluster, CONTROL, getJSON, must, need, sleep, verdict } from "../lib/lib.mjs";

const c = await cluster(5, 8, "--memory", CONTROL ? "256MiB" : "128MiB");
const { nodes: [node], routes } = await getJSON(`${c.nodes[0].url}/v1/map`);
const [own, other] = [true, false].map((held) => routes.find((r) => r.members.includes(node.id) === held));
need(own && other, "the first node holds all the shards, or none");

// Four records that the node holds, and five that it must fetch, each of just under 1 MiB.
const keys = [1, 2, 3, 4, 5, 6, 7, 8, 9].map((i) => `${(i <= 4 ? own : other).lo_hex}000${i}`);
fs.writeFileSync(at("records.jsonl"), keys.map((key_hex) => JSON.stringify({ key_hex, value: "x".repeat(990_000) }) + "\n").join(""));
const { epoch } = JSON.parse(await must("import", at("records.jsonl"), "--json"));

let refusal;
for (let i = 0; i < 5; i++) {
  await sleep(2000);
  const reply = await fetch(`${node.url}/v1/keys?epoch=${epoch}`, {
    method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify({ keys_hex: keys }),
  });
  const body = await reply.json();
  if (reply.ok) verdict(false, `${body.items.filter((item) => item.present).length} of 9 keys were answered`);
  refusal = `${reply.status} ${body.error}: ${body.message}`;
}
verdict(true, `an idle node refused the same nine keys 5 times in 10 s, with ${refusal}`);
