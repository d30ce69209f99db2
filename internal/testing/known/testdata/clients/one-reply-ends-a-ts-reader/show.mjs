// The first of a reader's two seeds lies: its root comes with a consistency proof of 22 million empty hashes, which gzip makes 64 KB.
// The reader is a Node.js process with default settings. In the control the lie has 1,000 hashes.
import { once } from "node:events";
import { createServer } from "node:http";
import { gzipSync } from "node:zlib";
import { behaves, bug, cluster, CONTROL, JS, logOf, noSetUp, PORT, sleep, start } from "../lib/lib.mjs";

const c = await cluster("--nodes", "3", "--sealers", "1", "--shards", "4", "--slots", "32");
const lie = gzipSync(`{"epoch":1,"proof":"","signed_root":"","consistency":[${'"",'.repeat(CONTROL ? 1000 : 22e6)}""]}`);
const small = gzipSync(`{"epoch":1,"proof":""}`);
createServer((request, response) => response.writeHead(200, { "Content-Encoding": "gzip" }).end(request.url.startsWith("/v1/root") ? lie : small)).listen(PORT + 100, "127.0.0.1");
const options = { registryKey: c.config.registry_key, nodes: [`http://127.0.0.1:${PORT + 100}`, c.nodes[0].url] };
const began = Date.now();
const reader = start("reader", [process.execPath, "--input-type=module", "-e", `
  import { Client } from "${JS}/shardroot.js";
  const answer = await (await Client.create(${JSON.stringify(options)})).get("a").catch((error) => error);
  console.log(answer.header ? "proven" : "failed: " + answer, "with", Math.round(process.resourceUsage().maxRSS / 1024), "MiB");`]);
const ended = await Promise.race([once(reader, "exit"), sleep(90_000)]);
const [log, seconds] = [logOf("reader"), Math.round((Date.now() - began) / 1000)];
if (!ended) bug(`a reply of ${lie.length} bytes froze the reader for ${seconds} s`);
if (/out of memory|Allocation failed/i.test(log)) bug(`a reply of ${lie.length} bytes ended the reader after ${seconds} s: ${log.match(/FATAL.*/)?.[0]}`);
if (!/^proven/.test(log)) noSetUp(log.slice(-300));
if (Number(log.match(/(\d+) MiB/)[1]) > 2000) bug(`a reply of ${lie.length} bytes took the reader ${seconds} s: ${log.trim()}`);
behaves(`${log.trim()} in ${seconds} s`);
