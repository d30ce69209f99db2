// Lookups take 150 ms. While an `import` waits for input, two machines restart, each at the other's address, and their names follow.
// Half a minute later it gets lines for a minute, and lookups are quick after the first few. In the control they always are.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { behaves, bug, CONTROL, getJSON, PORT, sleep, SR, until } from "../lib/lib.mjs";
import { lookups, namedRegistry, zone } from "../lib/names.mjs";

const { configFile, machines, serve, cli } = await namedRegistry();
const { routes } = await getJSON(`http://${zone["a.test"][0]}:${PORT}/v1/map`);
lookups.delayMs = CONTROL ? 0 : 150;
const importer = spawn(SR, ["--config", configFile, "import", "-"]);
const ended = once(importer, "close");
let said = "";
for (const output of [importer.stdout, importer.stderr]) output.on("data", (data) => (said += data));
let round = 0x100;
function writeToEachShard() {
  round++;
  for (const { lo_hex } of routes) importer.stdin.write(`${JSON.stringify({ key_hex: `${lo_hex}000${round.toString(16)}`, value: "1" })}\n`);
}
writeToEachShard();
await sleep(8000);

const moving = ["b.test", "c.test"];
await Promise.all(moving.map((host) => machines[host].kill("SIGTERM") && once(machines[host], "exit")));
[zone["b.test"], zone["c.test"]] = [zone["c.test"], zone["b.test"]];
for (const host of moving) serve(host);
await until("a write after the move", async () => (await cli("put", "pkg/b", "1")).code === 0);
await sleep(30_000);

for (let second = 0; second < 60; second++) {
  if (second === 3) lookups.delayMs = 0;
  writeToEachShard();
  await sleep(1000);
}
importer.stdin.end();
const [code] = await ended;
const last = said.trim().split("\n").slice(-3).join("; ");
if (code !== 0) bug(`import exited with ${code}: ${last}`);
behaves(last);
