// Two relays, as the manual advises, and two witnesses that answer in about 3 s to the nearer relay and 4 s to the other.
// Readers list both relays and need both witnesses. In the control the second relay is not run, and not listed.
import { behaves, bug, cluster, CONTROL, library, PORT, sleep } from "../lib/lib.mjs";
import { relay, witness } from "../lib/witness.mjs";

const c = await cluster("--nodes", "3", "--sealers", "1", "--shards", "4", "--slots", "32");
const about = (ms) => ms * (0.8 + 0.4 * Math.random());
const witnesses = [0, 1].map((w) => witness(`witness-${w}`, PORT + 100 + w, (r) => [about(r === w ? 1500 : 2000), about(r === w ? 1500 : 2000)]));
const relays = [];
for (const r of CONTROL ? [0] : [0, 1]) relays.push((await relay(c, r, PORT + 110 + r, witnesses)).url);
await sleep(12_000);

const { Client } = await library();
const policy = { keys: witnesses.map((w) => w.key), relays };
const client = await Client.create({ registryKey: c.config.registry_key, nodes: c.config.seeds, witnesses: policy });
let [reads, errors] = [0, []];
for (const stop = Date.now() + 60_000; Date.now() < stop; await sleep(2000), reads++) await client.get("a").catch((error) => errors.push(error.message));
if (errors.length > 0) bug(`${errors.length} of ${reads} reads failed, though every witness answered within 5 s: ${errors[0].replace(/\s+/g, " ")}`);
behaves(`all ${reads} reads were proven`);
