// Each machine's name has a second address, whose packets a firewall drops. The third machine starts 5 s after the others.
// Later its processes are killed, so its port refuses, and 20 s after that the second restarts. In the control each name has one address.
import { execFileSync } from "node:child_process";
import { behaves, bug, CONTROL, logOf, noSetUp, sleep } from "../lib/lib.mjs";
import { namedRegistry, zone } from "../lib/names.mjs";

const hosts = Object.keys(zone);
zone["d.test"] = ["127.0.1.4"];
execFileSync("nft", ["add table ip wall; add chain ip wall in { type filter hook input priority 0; }; add rule ip wall in ip daddr 127.0.2.0/24 drop"]);
if (!CONTROL) hosts.forEach((host, i) => zone[host].push(`127.0.2.${i + 1}`));
const { cli, serve, signal } = await namedRegistry({ late: "c.test" });
if (logOf("c.test").includes("this sealer leads")) noSetUp("the late sealer leads");
await sleep(5000);

signal("c.test", "SIGKILL");
await sleep(20_000);
if ((await cli("put", "pkg/b", "1")).code !== 0) noSetUp("a write failed with one machine stopped");
const givenUp = hosts.some((host) => logOf(host).includes("its port is closed"));
signal("b.test", "SIGKILL");
await sleep(1000);
serve("b.test");
await sleep(20_000);
const { code, said } = await cli("put", "pkg/c", "1");
if (!givenUp && code !== 0) bug(`a sealer whose port refused did not count as stopped, and 20 s after a second's restart a write was ${said}`);
if (code !== 0) noSetUp(`the sealer counted as stopped, but the write was ${said}`);
behaves(`the write was ${said}`);
