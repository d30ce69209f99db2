// A real cluster of separate processes, started with `shardroot dev`.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { openSync, readFileSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";
import { PACKAGE, scratchFolder } from "./files.js";

export const run = promisify(execFile);

const MAX_PORT_TRIES = 20;
// Neither `dev --port 0` nor a kernel's outgoing connections take these ports.
const [MIN_PORT, MAX_PORT] = [9000, 9999];

/** Returns a loopback port that is free, as is the next. */
export async function freePortPair() {
  for (let tries = 1; ; tries++) {
    const [first, second] = [createServer(), createServer()];
    try {
      await once(first.listen(randomInt(MIN_PORT, MAX_PORT), "127.0.0.1"), "listening");
      await once(second.listen(first.address().port + 1, "127.0.0.1"), "listening");
      return first.address().port;
    } catch (error) {
      if (tries === MAX_PORT_TRIES) throw error;
    } finally {
      first.close();
      second.close();
    }
  }
}

/** `npm test` builds it from this checkout. */
const program = join(PACKAGE, "build", "shardroot");

/** Starts a cluster on free ports. No epoch leaves its window within the hour, however slowly the tests run. */
export async function startCluster(...flags) {
  const folder = scratchFolder();
  const dir = join(folder, "dev");
  const settings = ["--port", "0", "--epoch-interval", "500ms", "--window", "7200", "--memory", "256MiB"];
  const dev = spawn(program, ["dev", "--dir", dir, ...settings, ...flags], { stdio: ["ignore", "pipe", "inherit"] });
  const exited = once(dev, "exit");
  const running = [{ child: dev, exited }];
  const ready = new Promise((resolve) => {
    createInterface(dev.stdout).on("line", (line) => line.startsWith("ready") && resolve(true));
  });
  if ((await Promise.race([ready, exited])) !== true) throw new Error("shardroot dev stopped before it was ready");

  const readJSON = (name) => JSON.parse(readFileSync(join(dir, name), "utf8"));
  /** Runs a client command, and returns the last object that it prints. Exit code 3 is a proven absence. */
  const command = async (args, input = "") => {
    const started = run(program, ["--config", join(dir, "client.json"), "--json", ...args]);
    // A command that reads no input may have ended already. Its exit code says how it went.
    started.child.stdin.on("error", (error) => assert.equal(error.code, "EPIPE")).end(input);
    const { stdout } = await started.catch((error) => (error.code === 3 ? error : Promise.reject(error)));
    return JSON.parse(stdout.trim().split("\n").at(-1));
  };
  const nodes = readJSON("processes.json").filter((p) => p.role === "node");
  return {
    folder,
    command,
    nodes,
    sealers: readJSON("processes.json").filter((p) => p.role === "sealer"),
    /** That of a publisher who may write every key. */
    config: readJSON("client.json"),
    urls: nodes.map((node) => node.url),
    registryKey: readJSON("client.json").registry_key,
    /** Writes records, and returns an epoch by which all were sealed. */
    load: async (records) => (await command(["import", "-"], records.map((r) => JSON.stringify(r) + "\n").join(""))).epoch,
    /** Starts a process that has died, as the same program or another. */
    restart: ({ command: [own, ...args], log }, other = own) => {
      const child = spawn(other, args, { stdio: ["ignore", "ignore", openSync(log, "a")] });
      running.push({ child, exited: once(child, "exit") });
    },
    /** Starts a sealer in the place of an old one, and waits until it is ready. */
    replaceSealer: async (name) => {
      const invite = ["invite", "127.0.0.1", "--replace", name, "--port", `${await freePortPair()}`];
      const { stdout } = await run(program, ["--config", join(dir, "client.json"), ...invite]);
      const machine = join(folder, name);
      await command(["join", "--no-serve", machine, stdout.trim()]);
      const heir = spawn(program, ["serve", machine, "--memory", "256MiB"], { stdio: "ignore" });
      running.push({ child: heir, exited: once(heir, "exit") });
      await command(["ready", machine, "--timeout", "2m"]);
    },
    /** Starts a witness relay, and returns its URL. */
    startRelay: async (...keysAndURLs) => {
      const args = ["--config", join(dir, "client.json"), "witness", "relay", "--listen", "127.0.0.1:0", ...keysAndURLs];
      const relay = spawn(program, args, { stdio: ["ignore", "pipe", "ignore"] });
      running.push({ child: relay, exited: once(relay, "exit") });
      const [line] = await once(createInterface(relay.stdout), "line");
      return line.split(" ")[1];
    },
    stop: async () => {
      for (const { child } of running) child.kill();
      await Promise.all(running.map((r) => r.exited));
    },
  };
}
