// A registry of one shard whose primary the tests script.

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:https";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { Publisher } from "shardroot/publisher";
import { scratchFolder } from "./files.js";
import { TestLog } from "./log.js";
import { bytes, varint } from "./outcomes.js";
import { readRequest } from "./requests.js";
import { serve } from "./server.js";

const OUTCOMES = ["unknown", "sealed", "superseded", "refused"];
const REASONS = [undefined, "not_primary", "no_quorum", "overloaded", "recovering", "disk_full", "condition_failed", "bad_input", "forbidden", "rate_limited", "id_too_old", "timed_out", "memory_full", "conflict", "expired"];

/** Returns a key, and a certificate for a name that is its own authority. */
export function credentialOf(uri, days = 2) {
  const [key, cert] = ["key", "cert"].map((name) => join(scratchFolder(), name));
  const name = ["-subj", "/CN=test", "-addext", `subjectAltName=URI:shardroot://v1/${uri}`, "-days", `${days}`];
  execFileSync("openssl", ["req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", key, "-out", cert, ...name], { stdio: "ignore" });
  return { key: readFileSync(key, "utf8"), cert: readFileSync(cert, "utf8") };
}

const [identity, anyKeys] = [credentialOf("node/1"), credentialOf("publisher/test")];

/**
 * Encodes one verdict on those of a request's writes that have some indexes. If the verdict has a `log`, it comes true
 * there and has its proof. Otherwise it is only the node's word, with any `proof` that it has.
 */
export function frameOf({ log, proof = [0, 0], ...verdict }, indexes, writes) {
  const verdicts = log ? log.decide(indexes.map((i) => writes[i]), verdict) : indexes.map(() => verdict);
  const results = verdicts.map((v, i) => [...varint(indexes[i]), OUTCOMES.indexOf(v.outcome), REASONS.indexOf(v.reason), ...varint(v.epoch ?? 0)]);
  const epochs = new Set(verdicts.flatMap(({ epoch }) => epoch ?? []));
  const shards = [0, 1].filter((shard) => indexes.some((i) => (writes?.[i].keys[0] < "m" ? 0 : 1) === shard));
  const frame = bytes([1, 0, 0], varint(results.length), results.flat(), log && epochs.size > 0 ? log.prove(Math.min(...epochs) - 1, shards) : proof);
  return Buffer.concat([Buffer.from(frame.length.toString(16).padStart(8, "0"), "hex"), frame]);
}

/**
 * Serves a write port until test t ends. `treat` takes a request's first write, with the `count` and all the `writes`,
 * and the response. Unless it returns nothing, it returns the verdict on every write.
 */
export async function servePrimary(t, treat) {
  const server = createServer(identity, async (request, response) => {
    const writes = readRequest(await buffer(request));
    const verdict = await treat({ ...writes[0], count: writes.length, writes }, response);
    if (verdict) response.end(frameOf(verdict, [...writes.keys()], writes));
  });
  // By default it would close a connection after five idle seconds, which a node does not.
  server.keepAliveTimeout = 60_000;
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

/** Serves a seed until test t ends, whose map has one shard with a primary and some backups. */
export async function serveMembers(t, log, members) {
  const nodes = members.map(({ url }, id) => ({ id, write_url: url }));
  const map = { version: 1, nodes, routes: [{ lo_hex: "", primary: 0, members: nodes.map(({ id }) => id) }] };
  const seed = await serve((url) => (url.pathname === "/v1/map" ? { body: map } : log.answer(url)));
  t.after(seed.close);
  return seed.url;
}

export function configOf(log, seeds, { cert, key } = anyKeys) {
  return { version: 1, registry_key: log.registryKey.toString("base64"), seeds, ca: identity.cert, certificate: cert, key };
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
export const seal = (log) => ({ outcome: "sealed", log });
