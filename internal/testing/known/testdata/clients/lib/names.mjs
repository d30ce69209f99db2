// The two name servers of names.sh, and a registry whose machines have names.
import { execFile, execFileSync } from "node:child_process";
import { createSocket } from "node:dgram";
import { join } from "node:path";
import { noSetUp, PORT, sleep, SR, start, timed, until, WORK } from "./lib.mjs";

/** The addresses of each name, in the order in which they are given. */
export const zone = { "a.test": ["127.0.1.1"], "b.test": ["127.0.1.2"], "c.test": ["127.0.1.3"] };

/** The names for which neither server answers, and how long other answers take. */
export const lookups = { unanswered: new Set(), delayMs: 0 };

/** A server answers until its `silent` is set. */
export const nameServers = ["127.0.53.1", "127.0.53.2"].map((address) => {
  const server = { silent: false };
  const socket = createSocket("udp4", (query, from) => {
    if (server.silent) return;
    const labels = [];
    let at = 12;
    for (; query[at] > 0; at += query[at] + 1) labels.push(query.toString("latin1", at + 1, at + 1 + query[at]));
    if (lookups.unanswered.has(labels.join("."))) return;
    const known = zone[labels.join(".")];
    const answers = (query.readUInt16BE(at + 1) === 1 && known) || [];
    const head = [query[0], query[1], 0x85, known ? 0x80 : 0x83, 0, 1, 0, answers.length, 0, 0, 0, 0];
    const records = answers.flatMap((answer) => [0xc0, 12, 0, 1, 0, 1, 0, 0, 1, 0, 0, 4, ...answer.split(".").map(Number)]);
    setTimeout(() => socket.send(Buffer.from([...head, ...query.subarray(12, at + 5), ...records]), from.port, from.address), lookups.delayMs);
  }).bind(53, address);
  return server;
});

/** Runs a program, and gives its exit code, its last line and its time. */
export const run = (program, ...args) => timed(() => new Promise((resolve) => {
  execFile(program, args, { timeout: 60_000 }, (error, out, err) => resolve({ code: error ? (error.code ?? 1) : 0, said: (out + err).trim().split("\n").at(-1) }));
}));

/** Runs `init`, and `serve` for each name of the zone. The machine named `late` starts 5 s after those before it. */
export async function namedRegistry({ late } = {}) {
  const HOSTS = Object.keys(zone);
  const dir = join(WORK, "reg");
  const made = await run(SR, "init", "--dir", dir, "--port", `${PORT}`, "--shards", "4", "--slots", "32", ...HOSTS);
  if (made.code !== 0) noSetUp(made.said);
  const configFile = join(dir, "client.json");
  const serve = (host) => start(host, [SR, "serve", join(dir, "machines", host), "--bind", zone[host][0], "--memory", "256MiB"]);
  const machines = {};
  for (const host of HOSTS) {
    if (host === late) await sleep(5000);
    machines[host] = serve(host);
  }
  const cli = (...args) => run(SR, "--config", configFile, ...args);
  /** Signals a machine's `serve` and its children. */
  function signal(host, name) {
    const { pid } = machines[host];
    for (const each of [pid, ...`${execFileSync("pgrep", ["-P", `${pid}`])}`.match(/\d+/g)]) process.kill(Number(each), name);
  }
  await until("the first write", async () => (await cli("put", "pkg/a", "1")).code === 0);
  return { configFile, machines, serve, cli, signal };
}
