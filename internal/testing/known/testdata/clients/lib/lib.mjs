// A real cluster, and verdicts. Every process that is started here is ended here.
import { execFile, spawn } from "node:child_process";
import { openSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

export { sleep };
export const { SR, REPO, WORK, JS } = process.env;
export const PORT = Number(process.env.PORT);
export const CONTROL = process.env.CONTROL === "1";

const groups = new Set();
process.on("exit", () => {
  for (const pid of groups) try { process.kill(-pid, "SIGKILL"); } catch {}
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 300);
});
function end(code, line) { console.log(line); process.exit(code); }
export const behaves = (line) => end(10, `ok: ${line}`);
export const bug = (line) => end(11, `BUG: ${line}`);
export const noSetUp = (line) => end(2, `set-up failed: ${line}`);
for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(signal, () => noSetUp(signal));
process.on("uncaughtException", (error) => { console.log(error); noSetUp(String(error).split("\n")[0]); });

/** Starts a process in a group of its own. Its output goes to WORK/name.log. */
export function start(name, [program, ...args], options = {}) {
  const log = openSync(join(WORK, `${name}.log`), "a");
  const child = spawn(program, args, { stdio: ["ignore", log, log], detached: true, ...options });
  groups.add(child.pid);
  return child;
}
export const logOf = (name) => readFileSync(join(WORK, `${name}.log`), "utf8");

export async function until(what, test, seconds = 60) {
  for (const limit = Date.now() + seconds * 1000; Date.now() < limit; await sleep(200)) {
    try { const got = await test(); if (got) return got; } catch {}
  }
  noSetUp(`waited ${seconds} s for ${what}`);
}
export const getJSON = async (url) => (await fetch(url, { signal: AbortSignal.timeout(10_000) })).json();
export const hex = (key) => Buffer.from(key).toString("hex");
export const text = (bytes) => Buffer.from(bytes).toString();
export const library = () => import(join(JS, "shardroot.js"));
export const publisherLibrary = () => import(join(JS, "publisher.js"));
export async function timed(work) {
  const began = Date.now();
  const result = await work().catch((error) => ({ error }));
  return { ...result, seconds: Math.round((Date.now() - began) / 100) / 10 };
}

/** Runs `shardroot dev`. */
export async function cluster(...flags) {
  const dir = join(WORK, "dev");
  const dev = start("dev", [SR, "dev", "--dir", dir, "--port", `${PORT}`, ...(flags.includes("--memory") ? [] : ["--memory", "256MiB"]), ...flags]);
  await until("the cluster", () => (dev.exitCode === null ? /^ready/m.test(logOf("dev")) : noSetUp(logOf("dev").trim().split("\n").at(-1))), 90);
  const processes = JSON.parse(readFileSync(join(dir, "processes.json"), "utf8"));
  const configFile = join(dir, "client.json");
  const c = {
    dev, dir, configFile, processes,
    config: JSON.parse(readFileSync(configFile, "utf8")),
    nodes: processes.filter((p) => p.role === "node"),
    sealers: processes.filter((p) => p.role === "sealer"),
    /** Runs a command, and gives its exit code, its output and the last object that it printed. */
    cli: (args, { input = "", config = configFile } = {}) => new Promise((resolve) => {
      execFile(SR, ["--config", config, "--json", ...args], { maxBuffer: 1 << 28 }, (error, out, err) => {
        let last;
        try { last = JSON.parse(out.trim().split("\n").at(-1)); } catch {}
        resolve({ code: error?.code ?? 0, out, err: err.trim(), last });
      }).stdin.on("error", () => {}).end(input);
    }),
    async load(records) {
      const r = await c.cli(["import", "-"], { input: records.map((record) => JSON.stringify(record) + "\n").join("") });
      if (r.code !== 0) noSetUp(`import: ${r.err.slice(-300)}`);
      return r.last.epoch;
    },
    /** Returns the shards in key order as `from` sees them, each with a key of its own, its primary and its members. */
    async shards(from = c.nodes[0]) {
      const map = await getJSON(`${from.url}/v1/map`);
      const nodeOf = (id) => c.nodes.find((n) => n.url === map.nodes.find((m) => m.id === id)?.url);
      return map.routes.sort((a, b) => (a.lo_hex < b.lo_hex ? -1 : 1))
        .map((r) => ({ shard: r.shard, key: Buffer.from(r.lo_hex + "0001", "hex"), primary: nodeOf(r.primary), members: r.members.map(nodeOf) }));
    },
  };
  return c;
}

/** Opens a page in Chromium, and returns a function that evaluates an expression there. */
export async function browser(url) {
  const flags = ["--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking", "--disable-component-update", "--no-first-run", "--no-proxy-server", "--ignore-certificate-errors"];
  const child = start("chromium", [process.env.CHROMIUM ?? "chromium", ...flags, `--user-data-dir=${WORK}/chromium`, "--remote-debugging-pipe", "about:blank"],
    { stdio: ["ignore", "ignore", "ignore", "pipe", "pipe"], env: { ...process.env, HOME: WORK, TMPDIR: WORK } });
  const waiting = new Map();
  let [rest, ids] = ["", 0];
  child.on("exit", () => noSetUp("Chromium ended"));
  child.stdio[4].on("data", (data) => {
    const messages = (rest + data).split("\0");
    rest = messages.pop();
    for (const message of messages.map((m) => JSON.parse(m))) waiting.get(message.id)?.(message.result);
  });
  const call = (method, params, sessionId) => new Promise((resolve) => {
    waiting.set(++ids, resolve);
    child.stdio[3].write(JSON.stringify({ id: ids, method, params, sessionId }) + "\0");
  });
  const { targetId } = await call("Target.createTarget", { url });
  const { sessionId } = await call("Target.attachToTarget", { targetId, flatten: true });
  return async (expression) => (await call("Runtime.evaluate", { expression, awaitPromise: true, returnByValue: true }, sessionId))?.result?.value;
}
