// POST /v1/keys with a key of each shard, whose body takes 8 of the 30 s that it may. The control's takes 4 s.
import { once } from "node:events";
import { request } from "node:http";
import { json } from "node:stream/consumers";
import { behaves, bug, cluster, CONTROL, sleep } from "../lib/lib.mjs";

const c = await cluster("--nodes", "5", "--slots", "32");
const keys = (await c.shards()).map((s) => s.key.toString("hex"));
const [body, seconds] = [JSON.stringify({ keys_hex: keys }), CONTROL ? 4 : 8];
const sent = request(`${c.nodes[0].url}/v1/keys`, { method: "POST", headers: { "Content-Type": "application/json", "Content-Length": body.length } });
const replied = once(sent, "response");
sent.write(body.slice(0, 20));
await sleep(seconds * 1000);
sent.end(body.slice(20));
const reply = await json((await replied)[0]);
const errors = (reply.items ?? keys.map(() => reply)).flatMap((item) => item.error ?? []);
errors.length
  ? bug(`with every node up, ${errors.length} of ${keys.length} keys got ${errors[0]} after a body that took ${seconds} s`)
  : behaves(`all ${keys.length} keys were answered after a body that took ${seconds} s`);
