// The machines have names. The first of the two name servers in resolv.conf goes silent, and the second answers at once.
// Then one machine's `serve` is restarted. In the control both servers answer.
import { once } from "node:events";
import { behaves, bug, CONTROL, logOf, PORT, sleep, until } from "../lib/lib.mjs";
import { namedRegistry, nameServers, zone } from "../lib/names.mjs";

const { machines, serve } = await namedRegistry();
const ready = (host) => fetch(`http://${zone[host][0]}:${PORT}/readyz`).then((reply) => reply.ok, () => false);
/** Gives the seconds until c.test is ready, or nothing after limit. */
async function readyWithin(limit) {
  for (let seconds = 1; seconds <= limit; seconds++) if (await sleep(1000).then(() => ready("c.test"))) return seconds;
}
for (const host in machines) await until(host, () => ready(host));

nameServers[0].silent = !CONTROL;
machines["c.test"].kill("SIGTERM");
await once(machines["c.test"], "exit");
serve("c.test");
const seconds = await readyWithin(90);
if (seconds) behaves(`the machine was ready after ${seconds} s`);
console.log(logOf("c.test").split("\n").slice(-8).join("\n"));
nameServers[0].silent = false;
bug(`the machine was not ready 90 s after its restart; it was ${await readyWithin(30)} s after the first name server came back`);
