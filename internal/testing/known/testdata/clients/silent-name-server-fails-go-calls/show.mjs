// The machines have names. The first of the two name servers in resolv.conf goes silent, and the second answers at once.
// In the control both answer.
import { behaves, bug, CONTROL, noSetUp, PORT } from "../lib/lib.mjs";
import { namedRegistry, nameServers, run } from "../lib/names.mjs";

const { cli } = await namedRegistry();
nameServers[0].silent = !CONTROL;
const curl = await run("curl", "-fsS", "-m", "10", `http://a.test:${PORT}/v1/key?key=pkg/a`);
if (curl.code !== 0) noSetUp(`curl fails too: ${curl.said}`);
const ends = await Promise.all([cli("get", "pkg/a"), cli("root"), cli("range", "--prefix", "pkg/"), cli("put", "pkg/b", "2")]);
console.log(ends);
const failed = ends.filter(({ code }) => code !== 0);
if (failed.length > 0) bug(`curl read the key in ${curl.seconds} s, but ${failed.length} of 4 commands failed: after ${failed[0].seconds} s, ${failed[0].said}`);
behaves("get, root, range and put all passed");
