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
export const library = () => import(join(JS, "shardroot.js"));
export const run = (program, args, options = {}) => new Promise((resolve) => {
  execFile(program, args, options, (error, out, err) => resolve({ code: error ? error.code : 0, out, err: err.trim() }));
});

/** Runs `shardroot dev`. */
export async function cluster(...flags) {
  const dir = join(WORK, "dev");
  const dev = start("dev", [SR, "dev", "--dir", dir, "--port", `${PORT}`, ...(flags.includes("--memory") ? [] : ["--memory", "256MiB"]), ...flags]);
  await until("the cluster", () => (dev.exitCode === null ? /^ready/m.test(logOf("dev")) : noSetUp(logOf("dev").trim().split("\n").at(-1))), 90);
  const configFile = join(dir, "client.json");
  return { configFile, config: JSON.parse(readFileSync(configFile, "utf8")) };
}
