// Rate limits, and the addresses to which nodes may send a client. No test here opens a connection.

import assert from "node:assert/strict";
import dns from "node:dns";
import { readFileSync } from "node:fs";
import net from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { Client } from "shardroot";
import { REPOSITORY } from "./support/files.js";
import { TestLog } from "./support/log.js";
import { serve } from "./support/server.js";
import { simulate } from "./support/simulation.js";

const KINDS = JSON.parse(readFileSync(join(REPOSITORY, "testdata", "faults", "addresses.json"), "utf8"));
const originOf = (address, port) => new URL(`http://${address.includes(":") ? `[${address}]` : address}:${port}`).origin;
const referral = (url) => Response.json({ error: "not_held", message: "", epoch: 1, nodes: [{ url }] }, { status: 421 });

test("a crowd of reads ends at the rate that a front allows", async (t) => {
  const log = new TestLog().seal(200);
  simulate(t);
  let [tokens, filledAt, passed, refused] = [5, performance.now(), 0, 0];
  const front = await serve((url) => {
    [tokens, filledAt] = [Math.min(5, tokens + (performance.now() - filledAt) / 500), performance.now()];
    if (tokens < 1) return ++refused && { status: 429, headers: { "Retry-After": "2" }, body: "" };
    [tokens, passed] = [tokens - 1, passed + 1];
    return log.answer(url);
  });
  t.after(front.close);
  const client = await Client.create({ registryKey: log.registryKey, front: front.url, maxRootAgeMs: Infinity });
  await Promise.all(Array.from({ length: 100 }, (_, i) => client.root({ epoch: i + 1 })));
  assert.ok(passed >= 100 && refused <= 3 * passed, `the front served ${passed} requests and refused ${refused}`);
});

test("a page that is larger than any answer is no forgery", async (t) => {
  simulate(t);
  const front = await serve(() => ({ headers: { "Content-Type": "text/html" }, body: Buffer.alloc(5 << 20, "<p>") }));
  t.after(front.close);
  let lies = 0;
  const client = await Client.create({ registryKey: new TestLog().registryKey, front: front.url, onBadAnswer: () => lies++ });
  await assert.rejects(client.root(), ({ failures: [{ error }] }) => error.name === "ProxyError");
  assert.equal(lies, 0);
});

test("a referral is followed to an address that is public or of a seed's kind", async (t) => {
  const { registryKey } = new TestLog();
  let [seed, named, asked] = [];
  t.mock.method(globalThis, "fetch", async (url) => {
    asked ||= url.origin !== seed;
    return referral(named);
  });
  const isAsked = async (options) => {
    asked = false;
    await assert.rejects((await Client.create({ registryKey, nodes: [seed], ...options })).root());
    return asked;
  };
  for (const [seedKind, [first]] of Object.entries(KINDS)) {
    for (const [kind, addresses] of Object.entries(KINDS)) {
      for (const address of addresses) {
        [seed, named] = [originOf(first, 1), originOf(address, 2)];
        assert.equal(await isAsked(), kind === "public" || kind === seedKind, `from ${seed} to ${named}`);
      }
      if (kind !== "public") assert.ok(await isAsked({ allowAddresses: [kind] }));
    }
    named = originOf("127.0.1.1", 2); // It stands for the machine's own name.
    assert.equal(await isAsked(), seedKind === "private" || seedKind === "loopback", `from ${seed} to ${named}`);
  }
});

test("a name is refused for the addresses that it resolves to", async (t) => {
  const { registryKey } = new TestLog();
  const dialled = [];
  t.mock.method(globalThis, "fetch", async () => referral("http://neighbour.test:2"));
  t.mock.method(dns, "lookup", (host, _, done) => done(null, [{ address: "10.0.0.1", family: 4 }, { address: "203.0.113.8", family: 4 }]));
  t.mock.method(net, "connect", ({ host }) => {
    dialled.push(host);
    return new net.Socket().destroy(new Error("nobody listens"));
  });
  await assert.rejects((await Client.create({ registryKey, nodes: ["http://203.0.113.7:1"] })).root());
  assert.deepEqual(dialled, ["203.0.113.8"]);
});
