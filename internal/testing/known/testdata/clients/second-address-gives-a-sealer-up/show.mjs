// Each machine's name has a second address, on which it does not listen. A follower is paused for 20 s, with its first address silent.
// As it returns, the other follower's machine goes silent. In the control each name has one address.
import { execFileSync } from "node:child_process";
import { behaves, bug, CONTROL, logOf, sleep } from "../lib/lib.mjs";
import { namedRegistry, zone } from "../lib/names.mjs";

const hosts = Object.keys(zone);
if (!CONTROL) hosts.forEach((host, i) => zone[host].push(`127.0.2.${i + 1}`));
const { cli, signal } = await namedRegistry();
await sleep(10_000);
const leader = Number(JSON.parse((await cli("--json", "status")).said).leader.replace("sealer-", ""));
const [first, second] = hosts.filter((_, i) => i + 1 !== leader);

function silenceOnly(host) {
  signal(host, "SIGSTOP");
  execFileSync("nft", [`add table ip cut; add chain ip cut in { type filter hook input priority 0; }; flush chain ip cut in; add rule ip cut in ip daddr ${zone[host][0]} drop`]);
}
silenceOnly(first);
await sleep(20_000);
const givenUp = hosts.some((host) => logOf(host).includes("its port is closed"));
silenceOnly(second);
signal(first, "SIGCONT");
await sleep(30_000);
const { code, said } = await cli("put", "pkg/b", "1");
if (givenUp && code !== 0) bug(`a sealer whose port was open counted as stopped, and 30 s after its return a write was ${said}`);
behaves(`the write was ${said}`);
