import { cluster, CONTROL, last, must, need, PORT, relay, sleep, sr, stop, until, verdict, witness } from "../lib/lib.mjs";

// The sealers' clocks are 4 minutes and 45 s slow, which only saves that much waiting.
const c = await cluster(3, 1);
for (const sealer of c.sealers) await c.stop(sealer);
for (const sealer of c.sealers) c.start(Object.assign(sealer, { command: [...sealer.command, "--clock-offset=-285s"] }));
need(await until(40, async () => Date.now() - Date.parse(JSON.parse(await must("root", "--json")).time) > 280_000), "the roots are not dated back");
const { epoch } = JSON.parse(await must("put", "k", "w", "--json"));

const w = witness("witness.example"), url = await w.listen(PORT + 100);
const r = await relay(PORT + 101, w.key, url);
const config = c.configWith("witnessed.json", { witnesses: { keys: [w.key], relays: [r.url] } });
await must("--config", config, "get", "k");

for (const sealer of c.sealers.slice(1)) await c.stop(sealer);
await sleep(20_000);
await must("--config", config, "get", "k", "--epoch", epoch);

if (!CONTROL) await stop(r);
const now = CONTROL ? r : await relay(PORT + 101, w.key, url);
await sleep(5000);
await must("get", "k", "--epoch", epoch);
const read = await sr("--config", config, "get", "k", "--epoch", epoch);
console.log(`the relay: ${last(now.log)}`);
verdict(read.code !== 0, `a witnessed read of an epoch that the witness has cosigned exits with ${read.code}: ${read.said}`);
