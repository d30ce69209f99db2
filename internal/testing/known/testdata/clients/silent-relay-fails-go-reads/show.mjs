// One of two relays is paused, and the witness takes 3 s to answer. The other relay is sound.
// In the control the relay is killed in place of being paused.
import { behaves, bug, cluster, CONTROL, noSetUp, PORT, sleep, timed } from "../lib/lib.mjs";
import { relay, witness } from "../lib/witness.mjs";

const c = await cluster("--nodes", "3", "--sealers", "1", "--shards", "4", "--slots", "32");
const w = witness("witness", PORT + 100, () => [1500, 1500]);
const relays = [await relay(c, 0, PORT + 110, [w]), await relay(c, 1, PORT + 111, [w])];
const get = (some) => timed(() => c.cli(["get", "a", "--witness", w.key, ...some.flatMap(({ url }) => ["--witness-relay", url])]));
relays[1].child.kill(CONTROL ? "SIGKILL" : "SIGSTOP");
await sleep(8000);
const [alone, ...both] = await Promise.all([get([relays[0]]), ...[0, 700, 1400, 2100].map((ms) => sleep(ms).then(() => get(relays)))]);
if (alone.code !== 3) noSetUp(`a read through the sound relay alone: ${alone.err}`);
const failed = both.filter(({ code }) => code !== 3);
if (failed.length > 0) bug(`${failed.length} of 4 reads failed after ${failed[0].seconds} s, while one that listed only the sound relay took ${alone.seconds} s: ${failed[0].err}`);
behaves(`all reads were proven, in ${both.map(({ seconds }) => seconds).join(", ")} s`);
