// A registry of one shard whose primary the tests script, with the credentials of the vectors.

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:https";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { Publisher } from "shardroot/publisher";
import { readVectors, scratchFolder } from "./files.js";
import { TestLog } from "./log.js";
import { serve } from "./server.js";

const varint = (n) => (n < 128 ? [n] : [(n % 128) + 128, ...varint(Math.floor(n / 128))]);
const OUTCOMES = ["unknown", "sealed", "superseded", "refused"];
const REASONS = [undefined, "not_primary", "no_quorum", "overloaded", "recovering", "disk_full", "condition_failed", "bad_input", "forbidden", "rate_limited", "id_too_old", "timed_out", "memory_full", "conflict"];

/** A node's key, and a certificate that is its own authority. */
const identity = (() => {
  const [key, cert] = ["key", "cert"].map((name) => join(scratchFolder(), name));
  const name = ["-subj", "/CN=node", "-addext", "subjectAltName=URI:shardroot://v1/node/1"];
  execFileSync("openssl", ["req", "-x509", "-newkey", "ed25519", "-nodes", "-keyout", key, "-out", cert, ...name], { stdio: "ignore" });
  return { key: readFileSync(key, "utf8"), cert: readFileSync(cert, "utf8") };
})();

/** Returns the number of writes in a request, and the epoch and nonce of the first one's id. */
function readRequest(body) {
  let at = 1;
  const next = () => {
    for (let [value, scale] = [0, 1]; ; scale *= 128) {
      value += (body[at] & 127) * scale;
      if (body[at++] < 128) return value;
    }
  };
  return { count: next(), epoch: next(), nonce: body.toString("hex", at, at + 16) };
}

/** Encodes one verdict on the writes with some indexes. */
export function frameOf(verdict, indexes) {
  const results = Array.from(indexes, (i) => [...varint(i), OUTCOMES.indexOf(verdict.outcome), REASONS.indexOf(verdict.reason), ...varint(verdict.epoch ?? 0)]);
  const frame = Buffer.from([1, ...varint(verdict.newest ?? 0), 0, ...varint(results.length), ...results.flat()]);
  return Buffer.concat([Buffer.from(frame.length.toString(16).padStart(8, "0"), "hex"), frame]);
}

/**
 * Serves a write port until test t ends. `treat` takes what readRequest gives, and the response. Unless it
 * returns nothing, it returns the verdict on every write.
 */
export async function servePrimary(t, treat) {
  const server = createServer(identity, async (request, response) => {
    const asked = readRequest(await buffer(request));
    const verdict = await treat(asked, response);
    if (verdict) response.end(frameOf(verdict, Array(asked.count).keys()));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return { server, url: `https://127.0.0.1:${server.address().port}` };
}

/** Serves a seed until test t ends. It has a map that names one primary, and the roots of the log that `logOf` returns. */
export async function serveSeed(t, logOf, writeURL, version = 1) {
  const server = await serve((url) => {
    if (url.pathname !== "/v1/map") return logOf(url).answer(url);
    return { body: { version, nodes: [{ id: 1, url: server.url, write_url: writeURL }], routes: [{ lo_hex: "", primary: 1, members: [1] }] } };
  });
  t.after(server.close);
  return server.url;
}

/** Serves a seed until test t ends, whose map gives one shard to each of one or two primaries. The second has the keys from "m" on. */
export async function serveShards(t, log, primaries) {
  const seed = await serve((url) => (url.pathname !== "/v1/map" ? log.answer(url) : { body: {
    version: 1, nodes: primaries.map((primary, id) => ({ id, url: seed.url, write_url: primary.url })),
    routes: primaries.map((_, id) => ({ lo_hex: ["", "6d"][id], primary: id, members: [id] })),
  } }));
  t.after(seed.close);
  return seed.url;
}

export function configOf(log, seeds) {
  const { key_pair: pair } = readVectors(join("writes", "signed.json"));
  return { version: 1, registry_key: log.registryKey.toString("base64"), seeds, ca: identity.cert, certificate: pair, key: pair };
}

export async function publisherOf(t, config, options) {
  const publisher = await Publisher.create(config, options);
  t.after(() => publisher.close());
  return publisher;
}

/** Returns a publisher whose one seed and primary are honest about roots, and treat writes as `treat` says. */
export async function scripted(t, treat, options) {
  const log = new TestLog().seal(2);
  const primary = await servePrimary(t, (asked, response) => treat(log, response, asked));
  const config = configOf(log, [await serveSeed(t, () => log, primary.url)]);
  return { log, primary, config, publisher: await publisherOf(t, config, options) };
}

/** The treatment of an honest primary. */
export const seal = (log) => ({ outcome: "sealed", epoch: log.seal(1).headers.length - 1 });
