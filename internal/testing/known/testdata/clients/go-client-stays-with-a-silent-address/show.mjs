// A reader's one seed is a name with the addresses of all three machines. The machine at the first address is cut off.
// In the control that machine's address comes last.
import { readFileSync, writeFileSync } from "node:fs";
import { behaves, bug, CONTROL, noSetUp, PORT, sleep, SR, WORK } from "../lib/lib.mjs";
import { namedRegistry, run, zone } from "../lib/names.mjs";

const { configFile } = await namedRegistry();
const [[a], [b], [c]] = Object.values(zone);
zone["registry.test"] = CONTROL ? [b, c, a] : [a, b, c];
const url = `http://registry.test:${PORT}`;
const { version, registry_key } = JSON.parse(readFileSync(configFile, "utf8"));

const cut = await run("nft", `add table ip cut; add chain ip cut in { type filter hook input priority 0; }; add rule ip cut in ip daddr ${a} drop`);
if (cut.code !== 0) noSetUp(cut.said);
await sleep(5000);
const curl = await run("curl", "-fsS", "-m", "10", `${url}/v1/key?key=pkg/a`);
if (curl.code !== 0) noSetUp(`curl fails too: ${curl.said}`);
const ends = await Promise.all(Object.entries({ seeds: [url], front: url }).map(async ([field, value]) => {
  writeFileSync(`${WORK}/${field}.json`, JSON.stringify({ version, registry_key, [field]: value }));
  return { field, ...(await run(SR, "--config", `${WORK}/${field}.json`, "get", "pkg/a")) };
}));
const failed = ends.filter(({ code }) => code !== 0);
if (failed.length > 0) bug(`curl read the key in ${curl.seconds} s, but get failed with the name in ${failed.map(({ field }) => field).join(" and in ")}: after ${failed[0].seconds} s, ${failed[0].said}`);
behaves("get passed, with the name as a seed and as a front");
