import fs from "node:fs";
import path from "node:path";
import { at, cluster, CONTROL, getJSON, goBuild, need, PORT, REPO, start, until, verdict } from "../lib/lib.mjs";

const CROWD = 12;
const program = goBuild(path.join(path.dirname(process.argv[1]), "main.go"));
const c = await cluster(3, 1);

// The shipped front, with its addresses and paths changed.
const front = `http://127.0.0.1:${PORT + 100}`;
const site = fs.readFileSync(path.join(REPO, "deploy/nginx.conf"), "utf8")
  .replace("listen 80", `listen 127.0.0.1:${PORT + 100}`)
  .replace(/^\s*(listen 443|ssl_).*$/gm, "")
  .replaceAll("/var/cache/nginx", at())
  .replace(/10\.0\.0\.(\d):7400/g, (_, n) => new URL(c.nodes[n - 1].url).host);
const temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((kind) => `${kind}_temp_path ${kind};`).join(" ");
fs.writeFileSync(at("nginx.conf"), `daemon off; master_process off; pid nginx.pid; events {}
  http { log_format short "$upstream_cache_status $request_uri"; access_log access.log short; ${temporary}\n${site}}`);
const nginx = start(["nginx", "-p", at(), "-c", "nginx.conf", "-e", "stderr"], { env: { PATH: `${process.env.PATH}:/usr/sbin` } });
need(await until(15, () => getJSON(`${front}/v1/root`)), `nginx: ${nginx.log}`);

const crowd = start([program, c.configWith("front.json", { front }), CROWD, CONTROL ? "0s" : "2s"]);
need((await until(80, () => crowd.exitCode !== null)) && crowd.exitCode === 0, `the crowd: ${crowd.log}`);
const reads = fs.readFileSync(at("access.log"), "utf8").split("\n").filter((line) => line.includes(`key_hex=${Buffer.from("popular").toString("hex")}`));
const passed = reads.filter((line) => !line.startsWith("HIT"));
console.log(passed.slice(0, 3).join("\n"));
verdict(passed.length > CROWD / 2, `${CROWD} clients read one key, one right after another, and ${passed.length} of ${reads.length} requests reached a node`);
