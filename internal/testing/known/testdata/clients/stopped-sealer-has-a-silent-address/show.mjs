// Each machine's name has a second address, whose packets a firewall drops. A follower's processes are killed, so its port refuses.
// 20 s later the other follower restarts. In the control each name has one address.
import { execFileSync } from "node:child_process";
import { behaves, bug, CONTROL, logOf, noSetUp, sleep } from "../lib/lib.mjs";
import { namedRegistry, zone } from "../lib/names.mjs";

const hosts = Object.keys(zone);
zone["d.test"] = ["127.0.1.4"];
execFileSync("nft", ["add table ip wall; add chain ip wall in { type filter hook input priority 0; }; add rule ip wall in ip daddr 127.0.2.0/24 drop"]);
if (!CONTROL) hosts.forEach((host, i) => zone[host].push(`127.0.2.${i + 1}`));
const { cli, serve, signal } = await namedRegistry();
await sleep(10_000);
const leader = Number(JSON.parse((await cli("--json", "status")).said).leader.replace("sealer-", ""));
const [first, second] = hosts.filter((_, i) => i + 1 !== leader);

signal(first, "SIGKILL");
await sleep(20_000);
if ((await cli("put", "pkg/b", "1")).code !== 0) noSetUp("a write failed with one machine stopped");
const givenUp = hosts.some((host) => logOf(host).includes("its port is closed"));
signal(second, "SIGKILL");
await sleep(1000);
serve(second);
await sleep(30_000);
const { code, said } = await cli("put", "pkg/c", "1");
if (!givenUp && code !== 0) bug(`a sealer whose port refused did not count as stopped, and 30 s after a second's restart a write was ${said}`);
if (code !== 0) noSetUp(`the sealer counted as stopped, but the write was ${said}`);
behaves(`the write was ${said}`);
