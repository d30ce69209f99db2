// Two relays feed a witness of 0.05 s and one of 5 s. Readers need both witnesses, and a round trip to a relay takes them 1.2 s.
// In the control it takes 0.3 s.
import { connect, createServer } from "node:net";
import { behaves, bug, cluster, CONTROL, library, PORT, run, sleep, SR } from "../lib/lib.mjs";
import { relay, witness } from "../lib/witness.mjs";

function far(port, target) {
  const later = (step) => setTimeout(step, CONTROL ? 150 : 600);
  createServer((reader) => {
    const server = connect(target, "127.0.0.1");
    for (const [from, to] of [[reader, server], [server, reader]]) {
      from.on("data", (data) => later(() => to.write(data))).on("close", () => later(() => to.end())).on("error", () => {});
    }
  }).listen(port, "127.0.0.1");
  return `http://127.0.0.1:${port}`;
}

const c = await cluster("--nodes", "3", "--sealers", "1", "--shards", "4", "--slots", "32");
const witnesses = [[25, 50], [2500, 3000]].map((ms, w) => witness(`witness-${w}`, PORT + 100 + w, (r) => [ms[r], ms[r]]));
for (const r of [0, 1]) await relay(c, r, PORT + 110 + r, witnesses);
const policy = { keys: witnesses.map((w) => w.key), relays: [0, 1].map((r) => far(PORT + 120 + r, PORT + 110 + r)) };
await sleep(15_000);

const { Client } = await library();
const flags = [...policy.keys.flatMap((key) => ["--witness", key]), ...policy.relays.flatMap((url) => ["--witness-relay", url])];
const command = async () => (await run(SR, ["--config", c.configFile, "get", "a", ...flags])).code === 3;
const read = async () => (await Client.create({ registryKey: c.config.registry_key, nodes: c.config.seeds, witnesses: policy })).get("a").catch(() => false);
const failures = async (call) => (await Promise.all([0, 1, 2, 3, 4, 5].map((i) => sleep(i * 1700).then(call)))).filter((passed) => !passed).length;
const [commands, reads] = await Promise.all([command, read].map(failures));
(commands + reads > 0 ? bug : behaves)(`${commands} of 6 commands and ${reads} of 6 reads in TypeScript failed`);
