// The machine of a primary and of the second seed dies, and lookups of its name get no answer from then on. Other names resolve at once.
// A Node.js publisher then writes to its shard. In the control that name resolves too.
import { readFileSync } from "node:fs";
import { behaves, bug, CONTROL, getJSON, noSetUp, PORT, publisherLibrary, sleep, timed } from "../lib/lib.mjs";
import { lookups, namedRegistry, zone } from "../lib/names.mjs";

const { configFile, signal } = await namedRegistry();
await sleep(5000);
const { nodes, routes } = await getJSON(`http://${zone["a.test"][0]}:${PORT}/v1/map`);
const { id } = nodes.find(({ url }) => url.includes("b.test"));
const key = Buffer.from(`${routes.find(({ primary }) => primary === id).lo_hex}0001`, "hex");
const { Publisher } = await publisherLibrary();
const publisher = await Publisher.create(JSON.parse(readFileSync(configFile, "utf8")));
if ((await publisher.put(key, "1")).outcome !== "sealed") noSetUp("the first write failed");

if (!CONTROL) lookups.unanswered.add("b.test");
signal("b.test", "SIGKILL");
await sleep(5000);
const { outcome, reason, detail, error, seconds } = await timed(() => publisher.put(key, "2"));
lookups.unanswered.clear();
if (outcome !== "sealed") bug(`the write was ${outcome ?? "not sent"} after ${seconds} s: ${detail ?? reason ?? error?.message}`);
behaves(`the write was sealed in ${seconds} s`);
