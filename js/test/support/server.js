import { createHash, sign } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { newKeyPair } from "./keys.js";

/** What each server of `serve` answers with, by its URL. */
export const served = new Map();

export const bytesOf = (body) => Buffer.from(typeof body === "string" || body instanceof Uint8Array ? body : (JSON.stringify(body) ?? ""));

/** A node's refusal names its newest epoch, which few tests care about. */
export const stamped = (status, body) => (status !== 200 && body?.error ? { epoch: 0, ...body } : body);

/**
 * Serves on a free loopback port. `answer` takes the request's URL and the request, and returns
 * `{status, type, body}`, where a body that is not text or bytes is sent as JSON.
 */
export async function serve(answer) {
  const server = createServer(async (request, response) => {
    let reply;
    try {
      reply = await answer(new URL(request.url, "http://localhost"), request);
    } catch (error) {
      if (server.listening) throw error;
      return; // Its test has ended, and with it any server that this one was asking.
    }
    const { status = 200, type = "application/json", headers, body } = reply;
    response.writeHead(status, { "Content-Type": type, "Access-Control-Allow-Origin": "*", ...headers });
    response.end(bytesOf(stamped(status, body)));
  });
  server.keepAliveTimeout = 0; // A slow client may send a request just as its idle connection is closed.
  await once(server.listen(0, "127.0.0.1"), "listening");
  const url = `http://127.0.0.1:${server.address().port}`;
  served.set(url, answer);
  return {
    url,
    close: () => {
      served.delete(url);
      server.close();
      server.closeAllConnections();
    },
  };
}

/** Stands in for a node that holds every shard: it passes requests to a real node, and may change both directions. */
export function serveLiar(node, { ask = () => {}, reply = () => {} }) {
  return serve(async (url) => {
    url.searchParams.delete("local");
    ask(url);
    const response = await fetch(node + url.pathname + url.search);
    const body = await response.json();
    if (response.ok) reply(body, url);
    return { status: response.status, body };
  });
}

/** Makes a witness's key. `cosign` returns its cosignature of a checkpoint's text, as a signed root encodes it. */
export function newWitness(name) {
  const { publicKey, privateKey } = newKeyPair();
  const key = Buffer.concat([Buffer.of(4), publicKey]);
  const keyHash = createHash("sha256").update(`${name}\n`).update(key).digest().subarray(0, 4);
  const signature = (checkpoint) => sign(null, Buffer.from(`cosignature/v1\ntime 0\n${checkpoint}`), privateKey);
  return {
    key: `${name}+${keyHash.toString("hex")}+${key.toString("base64")}`,
    cosign: (checkpoint) => Buffer.concat([keyHash, Buffer.of(0), signature(checkpoint)]),
    note: (checkpoint) => `— ${name} ${Buffer.concat([keyHash, Buffer.alloc(8), signature(checkpoint)]).toString("base64")}\n`,
  };
}

/** Stands in for a witness that cosigns whatever it is offered. */
export async function serveWitness(name, delayMs = 0) {
  const { key, note } = newWitness(name);
  const server = await serve(async (_, request) => {
    const checkpoint = (await text(request)).split("\n\n")[1];
    await new Promise((resolve) => setTimeout(resolve, delayMs));
    return { body: note(`${checkpoint}\n`) };
  });
  return { ...server, key };
}
