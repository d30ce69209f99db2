// A node is paused, the sealer dies ten seconds later, and the node goes on. Nothing is cut off, and no root is sealed anywhere.
// In the control the node is not paused.
import { behaves, browser, bug, cluster, CONTROL, getJSON, sleep, until } from "../lib/lib.mjs";

const c = await cluster("--nodes", "3", "--sealers", "1", "--shards", "4", "--slots", "32");
const page = await browser(c.nodes[0].url);
const verdict = () => page(`document.getElementById("verdict").textContent`);
await until("the page", async () => /healthy/.test(await verdict()));
if (!CONTROL) process.kill(c.nodes[0].pid, "SIGSTOP");
await sleep(10_000);
process.kill(c.sealers[0].pid, "SIGKILL");
await sleep(1000);
process.kill(c.nodes[0].pid, "SIGCONT");
await sleep(40_000);
const said = await verdict();
const roots = await Promise.all(c.nodes.map((node) => getJSON(`${node.url}/v1/root`)));
const facts = `the nodes are at epochs ${roots.map((root) => root.epoch).join(", ")}, and the page said "${said}"`;
if (!/sealing has stopped/i.test(said)) bug(`40 s after the last root, ${facts}`);
behaves(facts);
