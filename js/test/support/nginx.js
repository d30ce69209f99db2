// Runs deploy/nginx.conf, with only its addresses and paths changed.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { delimiter, join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { freePortPair, run } from "./cluster.js";
import { PACKAGE, REPOSITORY, scratchFolder } from "./files.js";

const program = [...process.env.PATH.split(delimiter), "/usr/sbin"].map((folder) => join(folder, "nginx")).find(existsSync);

/** The reason to skip tests that need nginx. In CI they fail instead. */
export const noNginx = !program && !process.env.CI && "install nginx";

/** Starts a front for three nodes. It also serves the built library, at /shardroot.js. */
export async function startNginx(nodes) {
  const [dir, port] = [scratchFolder(), await freePortPair()];
  const certificate = "req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN=127.0.0.1 -keyout registry.key -out registry.crt";
  await run("openssl", certificate.split(" "), { cwd: dir });
  const shipped = readFileSync(join(REPOSITORY, "deploy", "nginx.conf"), "utf8")
    .replace("listen 80", `listen 127.0.0.1:${port}`)
    .replace("listen 443", `listen 127.0.0.1:${port + 1}`)
    .replace(/\/var\/cache|\/etc\/nginx/g, dir)
    .replace(/10\.0\.0\.(\d):7400/g, (_, n) => new URL(nodes[n - 1]).host)
    .replace("location / {", `location = /shardroot.js { default_type text/javascript; root ${join(PACKAGE, "dist")}; }\n$&`);
  const temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((kind) => `${kind}_temp_path ${kind};`).join(" ");
  writeFileSync(join(dir, "nginx.conf"), `daemon off; master_process off; pid nginx.pid; events {} http { access_log off; ${temporary}\n${shipped}}`);
  const child = spawn(program, ["-p", dir, "-c", "nginx.conf", "-e", "stderr"], { stdio: "inherit" });
  const exited = once(child, "exit");
  const url = `http://127.0.0.1:${port}`;
  while (!(await fetch(url).catch(() => false))) {
    if (child.exitCode !== null) throw new Error("nginx stopped before it was ready");
    await setTimeout(20);
  }
  return { url, secureURL: `https://127.0.0.1:${port + 1}`, close: () => child.kill() && exited };
}
