import { cluster, CONTROL, library, need, PORT, relay, verdict, witness } from "../lib/lib.mjs";

const { Client } = await library();
const c = await cluster(3, 1);
const w = witness("witness.example");
const r = await relay(PORT + 101, w.key, await w.listen(PORT + 100));
const shipped = { registryKey: c.config.registry_key, nodes: c.config.seeds };
const witnesses = { keys: [w.key], need: 1, relays: [r.url] };

// One release of an application keeps its state, as docs/browser-client.md says.
const older = await Client.create(CONTROL ? { ...shipped, witnesses } : shipped);
await older.get("k");
const stored = JSON.stringify(older.state);

// The next release requires the witness.
need((await (await Client.create({ ...shipped, witnesses })).get("k")).present, "a witnessed read with no state does not work");
try {
  const newer = await Client.create({ ...shipped, witnesses, ...JSON.parse(stored) });
  verdict(!(await newer.get("k")).present, "the client took its stored state, and read the key");
} catch (error) {
  verdict(true, `with its own stored state, the client fails: ${error}`);
}
