// A site with two of five nodes, no sealer and the operator's browser is cut off. Sealing goes on in the other.
// In the control the browser still reaches both sites.
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { behaves, browser, bug, cluster, CONTROL, getJSON, PORT, sleep, start, until } from "../lib/lib.mjs";

const c = await cluster("--nodes", "5", "--slots", "32");
const minority = c.nodes.slice(0, 2), majority = c.processes.filter((p) => !minority.includes(p));
// The processes start again, with group ids by which the firewall tells their packets apart.
const [SMALL, LARGE, LOOKER] = [4201, 4202, 4203];
c.dev.kill();
await once(c.dev, "exit");
for (const p of c.processes) start(p.name, p.command, { gid: minority.includes(p) ? SMALL : LARGE });
await until("the cluster", async () => (await c.cli(["put", "ready", "yes"])).code === 0);
process.setgid(CONTROL ? LOOKER : SMALL);
const page = await browser(c.nodes[0].url);
process.setgid(LOOKER);
const verdict = () => page(`document.getElementById("verdict").textContent`);
await until("the page", async () => /healthy/.test(await verdict()));
await sleep(3000);
const ports = minority.map((p) => Number(new URL(p.url).port)).map((port) => `${port}-${port + 2}`).join(", ");
execFileSync("nft", ["-f", "-"], { input: `table inet cut { chain out { type filter hook output priority 0;
  meta skgid ${SMALL} tcp dport ${PORT}-${PORT + 99} tcp dport != { ${ports} } drop
  meta skgid ${LARGE} tcp dport { ${ports} } drop
}; }\n` });

let [wrong, last] = [[], ""];
for (const stop = Date.now() + 35_000; Date.now() < stop; await sleep(1000)) {
  last = await verdict();
  const root = await getJSON(`${majority.find((p) => p.role === "node").url}/v1/root`);
  if (/^Sealing has stopped/.test(last) && Date.now() - Date.parse(root.time) < 5000) wrong.push(`"${last}", while the other site had a fresh root of epoch ${root.epoch}`);
}
wrong.length > 2 ? bug(`for ${wrong.length} s the page said ${wrong.at(-1)}`) : behaves(`the page said "${last}"`);
