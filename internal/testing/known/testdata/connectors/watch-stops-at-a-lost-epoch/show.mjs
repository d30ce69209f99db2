import fs from "node:fs";
import { at, cluster, CONTROL, last, must, need, SR, sr, start, until, verdict } from "../lib/lib.mjs";

const WINDOW = 5;
const c = await cluster(3, 1, "--window", WINDOW);
const watch = ["watch", "--prefix", "", "--state", at("state"), "--json"];

// A watch stops just before an epoch that has a change, and that is pinned.
const { epoch } = JSON.parse(await must("put", "k", "pinned", "--json"));
await must("pin", epoch);
await must(...watch, "--since", epoch - 1, "--until", epoch - 1);
await must("put", "k", "new");
need(await until(40, async () => (await c.epoch()) > epoch + WINDOW + 1), "the cluster seals nothing");

// Each node in turn gets a new disk, and is whole again before the next.
for (const node of CONTROL ? [] : c.nodes) {
  await c.stop(node);
  fs.rmSync(node.data_dir, { recursive: true });
  c.start(node);
  await c.ready(node);
  await must("put", "other", node.name);
}
need((await must("get", "k", "--raw")) === "new", "the latest record is lost");
console.log(`the pinned epoch: ${(await sr("get", "k", "--epoch", epoch)).said}`);

const resumed = start([SR, ...watch]);
const caughtUp = await until(25, () => resumed.log.includes('"value":"new"'));
verdict(!caughtUp, caughtUp ? "the resumed watch printed the newest value" : `after 25 s the resumed watch has printed no change: ${last(resumed.log)}`);
