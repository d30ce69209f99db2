// A dishonest node is the publisher's first seed. Its map names it the primary, and its write port answers a write with
// "101 Switching Protocols". The other seeds are honest. In the control it answers with 502.
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { createServer as createSecureServer } from "node:https";
import { join } from "node:path";
import { behaves, bug, cluster, CONTROL, getJSON, noSetUp, PORT, publisherLibrary, sleep } from "../lib/lib.mjs";

const c = await cluster("--nodes", "3", "--sealers", "1", "--shards", "4", "--slots", "32");
const identity = readFileSync(join(c.nodes[0].data_dir, "..", "identity.pem"));
let requests = 0;
createSecureServer({ key: identity, cert: identity }, (request, response) => request.resume().on("end", () => {
  requests++;
  if (CONTROL) response.writeHead(502).end();
  else request.socket.end("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: x\r\n\r\n");
})).listen(PORT + 101, "127.0.0.1");
createServer(async (request, response) => {
  const reply = await getJSON(c.nodes[0].url + request.url);
  for (const node of request.url.startsWith("/v1/map") ? reply.nodes : []) node.write_url = `https://127.0.0.1:${PORT + 101}`;
  response.end(JSON.stringify(reply));
}).listen(PORT + 100, "127.0.0.1");

const { Publisher } = await publisherLibrary();
const publisher = await Publisher.create({ ...c.config, seeds: [`http://127.0.0.1:${PORT + 100}`, c.nodes[1].url, c.nodes[2].url] });
const put = publisher.put("a", "1");
const result = await Promise.race([put, sleep(60_000)]);
if (requests === 0) noSetUp("the liar was not asked");
if (result) behaves(`the put ended as ${result.outcome}`);
publisher.close();
bug(`the put had no result after 60 s, and ${(await Promise.race([put, sleep(15_000)])) ? "one" : "still none 15 s"} after close()`);
