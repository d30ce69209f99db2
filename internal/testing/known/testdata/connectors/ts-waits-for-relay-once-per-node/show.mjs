import { cluster, CONTROL, library, PORT, relay, sleep, verdict, witness } from "../lib/lib.mjs";

const { Client } = await library();
const c = await cluster(5, 1);
const w = witness("witness.example");
const r = await relay(PORT + 101, w.key, await w.listen(PORT + 100));
const nodes = c.nodes.slice(0, CONTROL ? 1 : 5).map((node) => node.url);
const client = await Client.create({ registryKey: c.config.registry_key, nodes, witnesses: { keys: [w.key], need: 1, relays: [r.url] } });
await client.root();

r.kill("SIGSTOP");
await sleep(3000);
const began = Date.now();
const said = await client.root().then(() => "an answer", (error) => `${error.name}, which blames ${error.failures?.map((f) => f.node).join(", ")}`);
const seconds = Math.round((Date.now() - began) / 1000);
verdict(seconds > 42, `with the relay paused, one read took ${seconds} s, and gave ${said}`);
