// Where requests go, how many are under way, and how they connect.

import assert from "node:assert/strict";
import childProcess from "node:child_process";
import dns from "node:dns";
import net from "node:net";
import { test } from "node:test";
import { gzipSync } from "node:zlib";
import { Client, NoAnswerError } from "shardroot";
import { TestLog } from "./support/log.js";
import { serve } from "./support/server.js";
import { simulate, sleep } from "./support/simulation.js";

const log = new TestLog().seal(2);
const ROOT = JSON.stringify(log.answer(new URL("http://a/v1/root")).body);
const NEVER_MS = 1e6;
const urlOf = (node) => `http://127.0.0.1:${10_000 + node}`;
const clientOf = (nodes, options) => Client.create({ registryKey: log.registryKey, nodes, ...options });
const crowd = (calls, call) => Promise.all(Array.from({ length: calls }, call));

/** Replaces the clock and the network. `treat` gets a node's number, a way to wait and the URL, and may return a refusal. */
function network(t, treat) {
  simulate(t);
  t.mock.method(globalThis, "fetch", async (url, { signal }) => {
    const refusal = await treat(url.port - 10_000, (ms) => ms && sleep(ms, signal), url);
    return refusal ? Response.json({ message: "", epoch: 1, ...refusal }, { status: 421 }) : new Response(ROOT);
  });
}

/** Reads until twenty calls in a row have not made `strays` grow. */
async function settles(client, strays) {
  for (let [run, until] = [0, performance.now() + 30_000]; run < 20; run++) {
    const before = strays();
    await client.root();
    await sleep(5);
    if (strays() > before) run = 0;
    assert.ok(performance.now() < until, "reads went on leaving the site");
  }
}

test("reads follow the nearest seed, and pass it while it is silent", async (t) => {
  let [delays, wanted, strays] = [[], 0, 0];
  network(t, async (node, wait, url) => {
    if (node !== wanted && url.pathname === "/v1/root") strays++;
    await wait(delays[node]);
  });
  const client = await clientOf([0, 1, 2].map(urlOf), { timeoutMs: NEVER_MS });
  for ([wanted, delays] of [[2, [90, 150, 0]], [0, [90, 150, NEVER_MS]], [2, [90, 150, 0]], [1, [90, 0, 150]]]) await settles(client, () => strays);
});

test("among thousands of strangers, reads stay in the nearest site", async (t) => {
  let [shard, strays] = [1, 0];
  network(t, async (node, wait, url) => {
    const reads = url.pathname === "/v1/root";
    if (node % 3 !== 2 && reads) strays++;
    await wait([90, 150, 0][node % 3]);
    if (reads && Math.floor(node / 3) === shard) return void shard++;
    return { error: "not_held", nodes: [0, 1, 2].map((i) => (shard + i) % 3).map((site) => ({ url: urlOf(3 * shard + site), site: `site ${site}` })) };
  });
  await settles(await clientOf([urlOf(0)]), () => strays);
});

test("a far seed that holds everything leads to a nearer node", async (t) => {
  simulate(t);
  let strays = 0;
  t.mock.method(globalThis, "fetch", async (url) => {
    if (url.origin === urlOf(0) && url.pathname === "/v1/root") strays++;
    if (url.origin === urlOf(0)) await sleep(50);
    return url.pathname === "/v1/map" ? Response.json({ routes: [], nodes: [{ url: urlOf(1) }] }) : new Response(ROOT);
  });
  await settles(await clientOf([urlOf(0)]), () => strays);
});

test("reads leave a node that keeps stalling, for a near one only, and come back", async (t) => {
  let [stalling, othersMs, asked] = [];
  network(t, async (node, wait, url) => {
    if (url.pathname === "/v1/root") asked = node;
    await wait(node === stalling ? Math.max(1, 80 - (performance.now() % 100)) : node === 0 ? 1 : othersMs);
  });
  const { fetch } = globalThis;
  t.mock.method(globalThis, "fetch", async (url, init) => (url.pathname === "/v1/map" ? Response.json({ routes: [], nodes: [{ url: urlOf(1) }] }) : fetch(url, init)));
  /** Returns how many of 200 reads went to the first node. */
  const readsOfFirst = async (client) => {
    let reads = 0;
    for (let i = 0; i < 200; i++) {
      await sleep(10).then(() => client.root());
      if (asked === 0) reads++;
    }
    return reads;
  };
  for (const seeds of [[0, 1], [0]]) {
    [stalling, othersMs] = [0, 150];
    assert.equal(await readsOfFirst(await clientOf(seeds.map(urlOf))), 200);
    othersMs = 1;
    const client = await clientOf(seeds.map(urlOf));
    assert.ok((await readsOfFirst(client)) < 50, "it stayed");
    stalling = undefined;
    await sleep(60_000);
    assert.equal(await readsOfFirst(client), 200);
  }
});

test("thousands of reads for holders that have just fallen silent hold up no other", async (t) => {
  network(t, async (node, wait, url) => {
    await wait(node === 0 ? 1 : NEVER_MS);
    if (url.searchParams.has("epoch")) return { error: "not_held", nodes: [1, 2, 3].map((holder) => ({ url: urlOf(holder) })) };
  });
  const [client, over] = [await clientOf([urlOf(0)]), new AbortController()];
  t.after(() => over.abort());
  void crowd(2000, () => client.root({ epoch: 0, signal: over.signal }).catch(() => undefined));
  for (let second = 0; second < 12; second++) {
    const beganAt = await sleep(1000).then(() => performance.now());
    await client.root();
    assert.equal(performance.now() - beganAt, 1);
  }
});

test("a crowd of calls takes turns, and its wait uses none of their time", async (t) => {
  let [underWay, most] = [0, 0];
  network(t, async (_, wait) => {
    if (most === 0 && ++most) throw new Error("the node is restarting");
    most = Math.max(most, ++underWay);
    await wait(100);
    underWay--;
  });
  const client = await clientOf([urlOf(0)], { timeoutMs: 2000 });
  await assert.rejects(client.root(), NoAnswerError);
  await crowd(1500, () => client.root());
  assert.ok(most <= 100, `${most} were under way`);
});

test("a crowd of calls for a silent node fails together", async (t) => {
  let requests = 0;
  network(t, (_, wait) => ++requests && wait(NEVER_MS));
  const client = await clientOf([urlOf(0)], { timeoutMs: 1200 });
  await crowd(1000, () => assert.rejects(client.root(), NoAnswerError));
  assert.ok(requests <= 100, `it got ${requests} requests`);
});

test("calls that a front leaves unanswered hold up no others", async (t) => {
  network(t, (_, wait, url) => wait(url.searchParams.has("epoch") && NEVER_MS));
  const [client, over] = [await clientOf(undefined, { front: urlOf(0), timeoutMs: NEVER_MS }), new AbortController()];
  t.after(() => over.abort());
  void crowd(200, () => client.root({ epoch: 0, signal: over.signal }).catch(() => undefined));
  setTimeout(() => over.abort(), 30_000);
  await client.root({ signal: over.signal });
});

test("a call outlives a connection that a firewall has forgotten", async (t) => {
  let requests = 0;
  network(t, (_, wait) => wait(++requests === 2 && NEVER_MS));
  const client = await clientOf([urlOf(0)]);
  await client.root();
  await client.root();
});

async function serveByName(t, name) {
  const server = await serve((_, { headers }) => ({ status: headers["user-agent"] ? 200 : 403, headers: { "Content-Encoding": "gzip" }, body: gzipSync(ROOT) }));
  t.after(server.close);
  return server.url.replace("127.0.0.1", name);
}

test("a slow handshake is not given up for an address that does not work", async (t) => {
  const url = await serveByName(t, "far.test");
  t.mock.method(dns, "lookup", (_name, _options, done) => done(null, [{ address: "127.0.0.1", family: 4 }, { address: "::1", family: 6 }]));
  const slow = t.mock.method(net, "connect", (options) => {
    const socket = new net.Socket();
    setTimeout(() => socket.connect(options), options.host === "::1" ? 0 : 600);
    return socket;
  });
  await (await clientOf([url])).root();
  assert.equal(slow.mock.callCount(), 2);
});

test("a request by name outlives a connection that the server has closed", async (t) => {
  const used = new WeakSet();
  const server = await serve((_, { socket }) => (used.has(socket) ? socket.destroy() : used.add(socket)) && { body: ROOT });
  t.after(server.close);
  const client = await clientOf([server.url.replace("127.0.0.1", "localhost")]);
  for (let i = 0; i < 3; i++) await client.root();
});

test("a name whose lookup hangs is looked up once", async (t) => {
  const sound = await serveByName(t, "sound.test");
  let hanging = 0;
  t.mock.method(dns, "lookup", (name, _, done) => (name === "dead.test" ? hanging++ : done(null, [{ address: "127.0.0.1", family: 4 }])));
  await crowd(3, async () => (await clientOf(["http://dead.test:7400", sound], { timeoutMs: NEVER_MS })).root());
  assert.equal(hanging, 1);
});

test("two names whose lookups hang leave room for a third", async (t) => {
  const sound = await serveByName(t, "localhost");
  let places = 2; // Node.js runs so many lookups at once.
  t.mock.method(dns, "lookup", (name, _, done) => (name !== "localhost" ? places-- : places > 0 && done(null, [{ address: "127.0.0.1", family: 4 }])));
  const dead = ["a", "b"].map((letter) => `http://${letter.repeat(64)}.test:7400`); // No resolver sends out so long a label.
  const stopClock = simulate(t);
  // Once the lookup has gone to a second process, all that is left is the machine's work.
  const { spawn } = childProcess;
  t.mock.method(childProcess, "spawn", (...args) => {
    const child = spawn(...args);
    const send = child.send.bind(child);
    return Object.assign(child, { send: (name) => (name === "localhost" && stopClock(), send(name)) });
  });
  await assert.rejects((await clientOf(dead, { timeoutMs: 300 })).root());
  await (await clientOf([sound], { timeoutMs: 300 })).root();
  assert.equal(places, 0);
});

for (const [places, takesMs] of [[4, 1500], [1, 1500], [4, 6000]]) {
  test(`a crowd outlasts the overload that it causes, and no other: ${places} at a time, for ${takesMs} ms`, async (t) => {
    let [underWay, room] = [0, places];
    network(t, async (_, wait) => {
      if (underWay >= room) return { error: "overloaded" };
      underWay++;
      // A node goes on with a request that the client has given up.
      void sleep(takesMs).then(() => underWay--);
      await wait(takesMs);
    });
    const client = await clientOf(undefined, { front: urlOf(0) });
    await crowd(40, () => client.root());
    room = 0;
    await crowd(10, () => assert.rejects(client.root(), NoAnswerError));
  });
}

test("a read sits out a short pause at its node, but no long row of them", async (t) => {
  simulate(t);
  let [asked, refusals, full] = [[], 0, undefined];
  t.mock.method(globalThis, "fetch", async (url) => {
    asked.push(url.port);
    if (url.port !== (full ??= url.port) || refusals-- <= 0) return new Response(ROOT);
    return Response.json({ error: "overloaded", message: "", epoch: 1 }, { status: 429, headers: { "Retry-After-Ms": "10" } });
  });
  for (const [count, nodes] of [[1, 1], [Infinity, 2]]) {
    [asked, refusals, full] = [[], count, undefined];
    await (await clientOf([urlOf(0), urlOf(1)])).root();
    assert.equal(new Set(asked).size, nodes, `${count} refusals: ${asked}`);
    assert.equal(asked.filter((port) => port === full).length, 2);
  }
});
