// `shardroot get` reads through the shipped HTTPS front over a link with a round trip of 1.1 s. In the control it uses the front's plain port.
import { writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { front } from "../lib/front.mjs";
import { behaves, bug, cluster, CONTROL, PORT, sleep, timed, WORK } from "../lib/lib.mjs";

const ROUND_TRIP_MS = 1100;
const c = await cluster("--nodes", "3", "--sealers", "1", "--shards", "4", "--slots", "32");
process.env.SSL_CERT_FILE = (await front(c.nodes, PORT + 100)).certificate;
createServer({ noDelay: true }, (near) => {
  const far = connect({ port: PORT + (CONTROL ? 100 : 101), host: "127.0.0.1", noDelay: true });
  // The first round trip stands for TCP's handshake.
  const openAt = Date.now() + ROUND_TRIP_MS;
  for (const [from, to] of [[near, far], [far, near]]) {
    let last = Promise.resolve();
    const later = (step) => {
      const at = Math.max(Date.now(), openAt) + ROUND_TRIP_MS / 2;
      last = last.then(() => sleep(Math.max(0, at - Date.now()))).then(step);
    };
    from.on("data", (data) => later(() => to.write(data))).on("error", () => {}).on("close", () => later(() => to.destroy()));
  }
}).listen(PORT + 102, "127.0.0.1");

writeFileSync(`${WORK}/far.json`, JSON.stringify({ ...c.config, front: `${CONTROL ? "http" : "https"}://127.0.0.1:${PORT + 102}` }));
const { code, err, seconds } = await timed(() => c.cli(["get", "a"], { config: `${WORK}/far.json` }));
if (code !== 3) bug(`get exited with ${code} after ${seconds} s: ${err}`);
behaves(`the absence was proven in ${seconds} s`);
