// deploy/nginx.conf, with only its addresses and paths changed. It also serves an empty page and the library.
import { execFileSync } from "node:child_process";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { JS, REPO, start, until, WORK } from "./lib.mjs";

/** Starts a front for three nodes, at port and, with TLS, at the next. */
export async function front(nodes, port) {
  const dir = join(WORK, `nginx-${port}`);
  mkdirSync(dir);
  const certificate = "req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN=front -addext subjectAltName=IP:127.0.0.1 -keyout registry.key -out registry.crt";
  execFileSync("openssl", certificate.split(" "), { cwd: dir, stdio: "ignore" });
  const page = `location = /shardroot.js { default_type text/javascript; root ${JS}; } location = /page { default_type text/html; return 200 "<!doctype html>"; }`;
  const shipped = readFileSync(join(REPO, "deploy", "nginx.conf"), "utf8")
    .replace("listen 80", `listen 127.0.0.1:${port}`)
    .replace("listen 443", `listen 127.0.0.1:${port + 1}`)
    .replace(/\/var\/cache\/nginx|\/etc\/nginx/g, dir)
    .replace(/10\.0\.0\.(\d):7400/g, (_, n) => new URL(nodes[n - 1].url).host)
    .replace("location / {", `${page}\n$&`);
  const temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((kind) => `${kind}_temp_path ${kind};`).join(" ");
  writeFileSync(join(dir, "nginx.conf"), `daemon off; master_process off; pid nginx.pid; events { worker_connections 4096; } http { access_log off; ${temporary}\n${shipped}}`);
  start(`nginx-${port}`, ["nginx", "-p", dir, "-c", "nginx.conf", "-e", "stderr"], { env: { PATH: `${process.env.PATH}:/usr/sbin` } });
  await until("nginx", () => fetch(`http://127.0.0.1:${port}/page`), 10);
  return { url: `http://127.0.0.1:${port}`, secureURL: `https://127.0.0.1:${port + 1}`, certificate: join(dir, "registry.crt") };
}
