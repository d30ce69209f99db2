// One publisher puts 500 records of 1 KB a second, and one node of five is paused. Its shards have new primaries
// within a second or two, so every write must be sealed. The control kills the node instead.
import { behaves, bug, cluster, CONTROL, noSetUp, publisherLibrary, sleep } from "../lib/lib.mjs";

const { Publisher } = await publisherLibrary();
const c = await cluster("--nodes", "5", "--slots", "32");
const shards = await c.shards();
const publisher = await Publisher.create(c.config);
const [ends, calls, value] = [{}, [], "v".repeat(1000)];
let [made, longest] = [0, 0];
const load = setInterval(() => {
  for (let i = 0; i < Number(process.env.RATE ?? 500) / 20; i++) {
    const began = Date.now();
    calls.push(publisher.put(Buffer.concat([shards[made % shards.length].key, Buffer.from(`${made++}`)]), value).then((r) => {
      const end = [r.outcome, r.reason, r.detail].filter(Boolean).join(": ");
      ends[end] = (ends[end] ?? 0) + 1;
      longest = Math.max(longest, Date.now() - began);
    }));
  }
}, 50);
await sleep(8000);
if (Object.keys(ends).join() !== "sealed") noSetUp(`before the fault: ${JSON.stringify(ends)}`);
const victim = shards[0].primary;
process.kill(victim.pid, CONTROL ? "SIGKILL" : "SIGSTOP");
const pausedAt = Date.now();
const other = c.nodes.find((n) => n !== victim);
while (Date.now() - pausedAt < 10_000 && (await c.shards(other)).some((s) => s.primary === victim)) await sleep(200);
const failover = (Date.now() - pausedAt) / 1000;
await sleep(20_000);
clearInterval(load);
await Promise.all(calls);
console.log(ends, `the longest took ${longest} ms`);
if (failover > 6) noSetUp(`the failover took ${failover} s`);
ends.sealed === made ? behaves(`all ${made} writes were sealed`) : bug(`${made - ends.sealed} of ${made} writes failed, though the node's shards had new primaries after ${failover} s`);
