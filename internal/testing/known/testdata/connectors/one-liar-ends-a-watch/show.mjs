import { at, cluster, CONTROL, forward, last, must, need, serve, sleep, sr, until, verdict } from "../lib/lib.mjs";

const WINDOW = 5;
const c = await cluster(3, 1, "--window", WINDOW);
const watch = (until) => sr("watch", "--prefix", "", "--state", at("state"), "--until", until, "--json");

// The last node answers every question about changes with nonsense. The other two are honest, and hold everything.
const liar = c.nodes[2];
await c.stop(liar);
await serve(new URL(liar.url).port, (url, body, request) =>
  url.pathname === "/v1/changes" ? { body: "nonsense" } : forward(c.nodes[0].url, url, body, request));
await sleep(2000);
const first = await watch(await c.epoch());
need(first.code === 0, `the first watch: ${first.said}`);

const { epoch } = JSON.parse(await must("put", "k", "new", "--json"));
if (!CONTROL) need(await until(60, async () => (await c.epoch()) > epoch + WINDOW + 1), "the cluster seals nothing");

const codes = [];
for (let run = 0; run < 3; run++) {
  const r = await watch(epoch);
  if (r.code === 0 && r.out.includes('"value":"new"')) verdict(false, "the resumed watch printed the change");
  codes.push(r.code);
  console.log(last(r.err));
}
need((await must("get", "k", "--node", c.nodes[0].url, "--raw")) === "new", "an honest node does not prove the record");
verdict(true, `three runs of the resumed watch exited with ${codes.join(", ")} and printed no change, though two of three nodes are honest`);
