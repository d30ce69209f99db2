// The clients while DNS is down.

import assert from "node:assert/strict";
import dns from "node:dns";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "shardroot";
import { TestLog } from "./support/log.js";
import { configOf, publisherOf, seal, servePrimary } from "./support/primary.js";
import { serve } from "./support/server.js";

const leadsTo = (address) => (_name, _options, done) => setImmediate(done, null, [{ address, family: 4 }]);
const fails = (name, _options, done) => setImmediate(done, new Error(`getaddrinfo EAI_AGAIN ${name}`));

const clientOf = (log, url) => Client.create({ registryKey: log.registryKey, nodes: [url], timeoutMs: 60_000 });

/** Returns the mock of the lookups, and a client that has read from a name and has no connection left. */
async function hasRead(t, host, answer) {
  const log = new TestLog().seal(2);
  let reads = 0;
  const server = await serve((url, request) => (reads++ > 0 && answer?.(request)) || { ...log.answer(url), headers: { Connection: "close" } });
  t.after(server.close);
  const { mock } = t.mock.method(dns, "lookup", leadsTo("127.0.0.1"));
  const client = await clientOf(log, server.url.replace("127.0.0.1", host));
  await client.root();
  return { mock, client };
}

test("the last answer stands in for a lookup that fails", async (t) => {
  const { mock, client } = await hasRead(t, "failing.test");
  mock.mockImplementation(fails);
  assert.equal((await client.root()).epoch, 1);
});

test("a connection to the last address ends once a late answer leads elsewhere", { timeout: 30_000 }, async (t) => {
  let answer, closed;
  const ended = new Promise((resolve) => (closed = resolve));
  const { mock, client } = await hasRead(t, "moving.test", ({ socket }) => {
    socket.on("close", closed);
    answer();
    return new Promise(() => undefined);
  });
  mock.mockImplementation((...call) => (answer = () => leadsTo("127.0.0.2")(...call)));
  const over = new AbortController();
  const read = client.root({ signal: over.signal }).catch(() => undefined);
  await ended;
  over.abort();
  await read;
});

test("a reader has its seed forward to a holder whose name it has never resolved", async (t) => {
  const log = new TestLog().seal(2);
  const referral = { status: 421, body: { error: "not_held", message: "", epoch: 1, nodes: [{ url: "http://holder.test:1" }] } };
  const seed = await serve((url) => (url.searchParams.has("forward") ? log.answer(url) : referral));
  t.after(seed.close);
  t.mock.method(dns, "lookup", fails);
  assert.equal((await (await clientOf(log, seed.url)).root()).epoch, 1);
});

test("a publisher reaches a primary that it had not dialled before DNS went down", async (t) => {
  const log = new TestLog().seal(2);
  const { url } = await servePrimary(t, () => seal(log));
  const seed = await serve((asked) => asked.pathname !== "/v1/map" ? log.answer(asked) : { body: {
    version: 1,
    nodes: [url, url.replace("127.0.0.1", "unused.test")].map((write_url, i) => ({ id: i + 1, url: seed.url, write_url })),
    routes: ["", "6d"].map((lo, i) => ({ lo_hex: lo, primary: i + 1, members: [i + 1] })),
  } });
  t.after(seed.close);
  const { mock } = t.mock.method(dns, "lookup", leadsTo("127.0.0.1"));
  const publisher = await publisherOf(t, configOf(log, [seed.url]));
  assert.equal((await publisher.put("a", "")).outcome, "sealed");
  for (let i = 0; i < 100 && !mock.calls.some((call) => call.arguments[0] === "unused.test"); i++) await sleep(100);
  mock.mockImplementation(fails);
  assert.equal((await publisher.put("z", "")).outcome, "sealed");
});
