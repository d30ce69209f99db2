import { cluster, CONTROL, need, PORT, relay, sleep, SR, start, until, verdict, witness } from "../lib/lib.mjs";

// A cosignature takes 4 s of the 10 s that a witness is allowed, so a root is cosigned within 8 s, or four epochs.
const c = await cluster(3, 1, "--window", 8);
const w = witness("witness.example");
const r = await relay(PORT + 101, w.key, await w.listen(PORT + 100, () => (CONTROL ? 100 : 4000)));
const config = c.configWith("witnessed.json", { witnesses: { keys: [w.key], relays: [r.url] } });
need(await until(30, () => r.log.includes("is cosigning")), `the relay: ${r.log}`);

const watch = start([SR, "--config", config, "watch", "--prefix", "", "--json"]);
const steps = () => watch.log.split("\n").slice(0, -1).filter((line) => line.startsWith('{"event":"epoch"')).map((line) => JSON.parse(line));
need(await until(40, () => steps().length > 0), `the watch does not start: ${watch.log}`);

// A key changes in nearly every epoch.
start(["sh", "-c", 'for i in $(seq 40); do "$0" put counter "$i"; done', SR]);
const lags = [];
for (let i = 0; i < 12 && !steps().some((step) => step.skipped > 0); i++) {
  await sleep(5000);
  lags.push(w.seen.size - 1 - steps().at(-1).epoch);
}
const skipped = steps().reduce((sum, step) => sum + step.skipped, 0);
verdict(skipped > 0 || lags.at(-1) > 6, `every 5 s, the watch was ${lags.join(", ")} epochs behind the witness; it skipped ${skipped} epochs`);
