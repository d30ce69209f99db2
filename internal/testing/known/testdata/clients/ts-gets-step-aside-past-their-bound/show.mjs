// A TypeScript client with one seed has read values of 1 MB. The seed restarts, and one read fails meanwhile. Once all is well
// again, the client starts 300 calls of `get`. In the control it reads nothing during the restart.
import { behaves, bug, cluster, CONTROL, library, noSetUp, sleep, start, until } from "../lib/lib.mjs";

const c = await cluster("--nodes", "3", "--sealers", "1", "--shards", "4", "--slots", "32", "--memory", "512MiB");
const epoch = await c.load(Array.from({ length: 40 }, (_, i) => ({ key: `pkg/${i}`, value: "x".repeat(1e6) })));
const [{ Client }, [seed]] = [await library(), c.nodes];
const client = await Client.create({ registryKey: c.config.registry_key, nodes: [seed.url] });
async function crowd(calls) {
  const errors = [];
  await Promise.all(Array.from({ length: calls }, (_, i) => client.get(`pkg/${i % 40}`, { minEpoch: epoch }).then(() => {}, (error) => errors.push(error.message))));
  return errors;
}
if ((await crowd(20)).length > 0) noSetUp("the first reads failed");

process.kill(seed.pid, "SIGKILL");
await sleep(300);
if (!CONTROL) await crowd(1);
start("seed", seed.command);
await until("the seed", async () => (await fetch(`${seed.url}/readyz`)).ok);
await sleep(4000);

const errors = await crowd(300);
if (errors.length > 0) bug(`${errors.length} of 300 reads failed on a sound, idle cluster: ${errors[0].replace(/\s+/g, " ")}`);
behaves("all 300 reads were proven");
