// The package against a real cluster: in Node.js, installed from its archive, and in Chromium.

import assert from "node:assert/strict";
import { once, setMaxListeners } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { after, before, test } from "node:test";
import { Client, NoAnswerError, toHex } from "shardroot";
import { launchBrowser, noBrowser, serveLibrary } from "./support/browser.js";
import { run, startCluster } from "./support/cluster.js";
import { PACKAGE, readVectors, REPOSITORY, scratchFolder, VECTOR_FILES } from "./support/files.js";
import { noNginx, startNginx } from "./support/nginx.js";
import { serve, serveLiar, serveWitness } from "./support/server.js";
import { never, simulate, sleep } from "./support/simulation.js";
import { answerVectors } from "./support/vectors.js";

const text = (bytes) => new TextDecoder().decode(bytes);
const pairs = (answer) => answer.records.map((r) => ({ key: text(r.key), value: text(r.value) }));

// The keys span four shards, and one prefix needs several requests.
const RECORDS = [
  ...["0", "A"].flatMap((prefix) => [1, 2, 3].map((n) => ({ key: prefix + n, value: `value ${n}` }))),
  { key: "empty", value: "" },
  ...Array.from({ length: 2500 }, (_, n) => ({ key: `pkg/${String(n).padStart(4, "0")}`, value: `version ${n}` })),
];

let cluster, loaded;
const connect = (options) => Client.create({ registryKey: cluster.registryKey, nodes: cluster.urls.slice(0, 1), ...options });
const passOn = async (url) => {
  const response = await fetch(cluster.urls[0] + url.pathname + url.search);
  return { status: response.status, body: await response.text() };
};

before(async () => {
  cluster = await startCluster();
  loaded = await cluster.load([...RECORDS, { key_hex: "ffff00", value_hex: "ff" }]);
});
after(() => cluster.stop());

test("records and absences, through one seed", async () => {
  const client = await connect();
  const sample = RECORDS.slice(0, 12);
  const answers = await Promise.all(sample.map(({ key }) => client.get(key, { minEpoch: loaded })));
  assert.deepEqual(answers.map((a) => [a.present, text(a.value)]), sample.map((r) => [true, r.value]));
  assert.equal(toHex((await client.get(Uint8Array.of(255, 255, 0))).value), "ff");
  for (const key of ["\0", "A", "pkg/00005", "é".repeat(512)]) assert.equal((await client.get(key)).present, false);
  assert.equal((await client.get("A1", { epoch: 1 })).header.epoch, 1);
  await assert.rejects(client.get("A1", { epoch: 1e9 }), /future_epoch/);
});

test("required witnesses, through a relay", async (t) => {
  const [witness, stranger] = await Promise.all([serveWitness("witness.example", 1500), serveWitness("stranger.example")]);
  t.after(witness.close);
  stranger.close();
  const relays = [await cluster.startRelay(witness.key, witness.url)];
  const keys = [witness.key, stranger.key];
  const client = await connect({ witnesses: { keys, need: 1, relays } });
  const latest = await client.get("A1", { minEpoch: loaded });
  assert.equal(text(client.verifier.checkReceipt(latest.receipt()).value), "value 1");
  for (let epoch = 0; epoch < latest.header.epoch; epoch++) assert.equal((await client.root({ epoch })).epoch, epoch);

  const bare = await (await connect()).get("A1");
  assert.throws(() => client.verifier.checkReceipt(bare.receipt()), /0 witnesses cosigned/);
  const saved = (await (await connect()).watch({ prefix: "A", epoch: loaded })).save();
  const resuming = await connect({ witnesses: { keys, need: 1, relays } });
  assert.equal((await (await resuming.resumeWatch(saved)).next()).since, loaded);
  resuming.verifier.checkReceipt((await resuming.get("A1", { epoch: loaded })).receipt());
  await assert.rejects((await connect({ witnesses: { keys, need: 2, relays } })).root(), /fewer than 2/);
  await assert.rejects(connect({ witnesses: { keys, need: 1 } }), RangeError);
});

test("ranges across pages and shards", async () => {
  const client = await connect();
  const range = (options) => client.range({ epoch: loaded, ...options });
  const all = await range({ end: "z", limit: 0 });
  assert.deepEqual([pairs(all), all.complete], [RECORDS, true]);
  assert.deepEqual(pairs(await range({ prefix: "A" })), RECORDS.slice(3, 6));
  assert.deepEqual((await range({ prefix: Uint8Array.of(255, 255) })).records.map((r) => toHex(r.key)), ["ffff00"]);

  const first = await client.range({ limit: 5, minEpoch: loaded });
  const second = await client.range({ start: first.next, limit: 5, epoch: first.header.epoch });
  assert.deepEqual([first.complete, [...pairs(first), ...pairs(second)]], [false, RECORDS.slice(0, 10)]);
  const keys = await range({ prefix: "pkg/", keysOnly: true });
  assert.deepEqual([keys.records.length, keys.records[0].value], [1000, undefined]);
});

test("paging stays within a prefix", async () => {
  const client = await connect();
  const records = [];
  for (let page = {}; !page.complete; records.push(...pairs(page))) {
    page = await client.range({ prefix: "A", limit: 2, start: page.next, epoch: loaded });
  }
  assert.deepEqual(records, RECORDS.slice(3, 6));
});

test("descending ranges, page by page and through receipts", async () => {
  const client = await connect();
  const records = [];
  for (let page = { next: "z" }; !page.complete; records.push(...pairs(page))) {
    page = await client.range({ end: page.next, descending: true, limit: 1100, epoch: loaded });
  }
  assert.deepEqual(records, RECORDS.toReversed());

  const newest = await client.range({ prefix: "pkg/", descending: true, limit: 2 });
  const file = join(cluster.folder, "newest");
  writeFileSync(file, newest.receipt());
  assert.equal((await cluster.command(["verify", file])).descending, true);
  await cluster.command(["range", "--prefix", "pkg/", "--descending", "--limit", "2", "--save", file]);
  for (const answer of [newest, client.verifier.checkReceipt(readFileSync(file))]) assert.deepEqual(pairs(answer), RECORDS.slice(-2).reverse());
});

const SOME = [...RECORDS.filter((_, i) => i < 7 || i % 4 === 0).reverse(), { key: "none" }, RECORDS[0]];
const SOME_KEYS = SOME.map((r) => r.key);
const answered = ({ answers }) => answers.map((a) => ({ key: text(a.key), ...(a.present && { value: text(a.value) }) }));

test("many keys against one root, with one receipt", async () => {
  const client = await connect();
  const many = await client.getMany(SOME_KEYS, { minEpoch: loaded });
  assert.deepEqual(answered(many), SOME);
  const file = join(cluster.folder, "many");
  writeFileSync(file, many.receipt());
  assert.equal((await cluster.command(["verify", file])).value, "value 1");
  await cluster.command(["get", "--keys-from", "-", "--save", file], SOME_KEYS.join("\n"));
  assert.deepEqual(answered(client.verifier.checkReceipt(readFileSync(file))), SOME);
  for (const keys of [[], "A1", ["A1", ""]]) await assert.rejects(client.getMany(keys), RangeError);
});

test("a gathered answer that is false is fetched from the holders themselves", async (t) => {
  simulate(t);
  const gatherer = await serve(async (url, request) => {
    const body = request.method === "POST" ? await buffer(request) : undefined;
    const response = await fetch(cluster.urls[0] + url.pathname + url.search, { method: request.method, body });
    const reply = Buffer.from(await response.arrayBuffer());
    if (!url.searchParams.has("local") && reply.includes("value 2")) reply.write("value 9", reply.indexOf("value 2"));
    return { status: response.status, body: reply };
  });
  t.after(gatherer.close);
  const caught = [];
  const client = await connect({ nodes: [gatherer.url], onBadAnswer: ({ node }) => caught.push(node) });
  assert.deepEqual([answered(await client.getMany(SOME_KEYS, { epoch: loaded })), caught], [SOME, [gatherer.url]]);
});

test("a slow link costs time, not the call", async (t) => {
  simulate(t);
  // A reply of over 25,000 bytes begins, and never ends.
  const front = await serve(async (url, request) => {
    const body = request.method === "POST" ? await buffer(request) : undefined;
    const reply = await fetch(cluster.urls[0] + url.pathname + url.search, { method: request.method, body });
    const bytes = Buffer.from(await reply.arrayBuffer());
    return { status: reply.status, body: bytes.subarray(0, 25_000), ending: bytes.length > 25_000 && never() };
  });
  t.after(front.close);
  const client = await connect({ nodes: undefined, front: front.url, timeoutMs: 2000 });
  const [many, range] = await Promise.all([client.getMany(SOME_KEYS, { epoch: loaded }), client.range({ prefix: "pkg/", epoch: loaded })]);
  assert.deepEqual([answered(client.verifier.checkReceipt(many.receipt())), pairs(client.verifier.checkReceipt(range.receipt()))], [SOME, RECORDS.slice(7, 1007)]);
});

test("reads of keys that choke each other take turns", async (t) => {
  simulate(t);
  // While several replies of proofs are under way, none ends.
  const underWay = new Set();
  const front = await serve(async (url, request) => {
    if (url.pathname === "/v1/key") underWay.add(request);
    request.signal.addEventListener("abort", () => underWay.delete(request));
    return { ...(await passOn(url)), ending: sleep(200).then(() => underWay.size > 1 && never()) };
  });
  t.after(front.close);
  const client = await connect({ nodes: undefined, front: front.url, timeoutMs: 2000 });
  const answers = await Promise.all(RECORDS.slice(7, 11).map(({ key }) => client.get(key, { epoch: loaded })));
  assert.deepEqual(answers.map(({ value }) => Buffer.from(value).toString()), RECORDS.slice(7, 11).map(({ value }) => value));
});

test("reads that run out of time in a queue take turns", async (t) => {
  simulate(t);
  // As in a browser, requests wait for a connection. Three attempts have time for about 36.
  let queue = Promise.resolve();
  const front = await serve(async (url, request) => {
    if (url.pathname === "/v1/key") await (queue = queue.then(() => request.signal.aborted || sleep(250)));
    return passOn(url);
  });
  t.after(front.close);
  const client = await connect({ nodes: undefined, front: front.url, timeoutMs: 3000 });
  const records = RECORDS.slice(7, 57);
  await client.get(records[0].key, { epoch: loaded });
  const answers = await Promise.all(records.map(({ key }) => client.get(key, { epoch: loaded })));
  assert.deepEqual(answers.map(({ value }) => Buffer.from(value).toString()), records.map(({ value }) => value));
});

test("a crowd of reads of large values thins out until a node takes it", async (t) => {
  simulate(t);
  // The rounds of one call have time for fewer than 40.
  let underWay = 0;
  const front = await serve(async (url) => {
    if (url.pathname === "/v1/key") {
      if (underWay === 4) return { status: 429, body: { error: "overloaded", message: "" } };
      underWay++;
      await sleep(500);
      underWay--;
    }
    return passOn(url);
  });
  t.after(front.close);
  const value = "x".repeat(1e6);
  const epoch = await cluster.load([{ key: "large", value }]);
  t.after(() => cluster.command(["delete", "large"]));
  const client = await connect({ nodes: undefined, front: front.url });
  await client.root({ epoch });
  const answers = await Promise.all(Array.from({ length: 60 }, () => client.get("large", { epoch })));
  assert.ok(answers.every((answer) => text(answer.value) === value));
});

test("reads of large values wait for a silent seed together", async (t) => {
  simulate(t);
  let treat, last;
  const seed = await serve(async (url, request) => {
    url.searchParams.delete("local");
    if (treat) return (await treat(request)) ?? last;
    const reply = await fetch(cluster.urls[0] + url.pathname + url.search);
    return (last = { status: reply.status, body: await reply.text() });
  });
  t.after(seed.close);
  const epoch = await cluster.load([{ key: "large", value: "x".repeat(1e6) }]);
  t.after(() => cluster.command(["delete", "large"]));
  const client = await connect({ nodes: [seed.url], timeoutMs: 4000 });
  const get = () => client.get("large", { epoch });
  for (let i = 0; i < 16; i++) await get();

  treat = (request) => void request.socket.destroy();
  await assert.rejects(get(), NoAnswerError);
  let [requests, ended, most] = [0, 0, 0];
  treat = () => new Promise(() => (most = Math.max(most, ++requests - ended)));
  // Reads that were made together would share one request.
  const apart = (_, i) => new Promise((resolve) => setTimeout(resolve, i)).then(get);
  await Promise.all(Array.from({ length: 16 }, apart).map((read) => assert.rejects(read, NoAnswerError).then(() => ended++)));
  assert.equal(most, 16);
});

test("reads that wait for a node that is away hold up no others", async (t) => {
  simulate(t);
  let requests = 0;
  const away = await serve((_, request) => (requests++ === 0 && request.socket.destroy(), never()));
  const seed = await serve(async (url) => {
    if (url.searchParams.get("key_hex") === "00") return { status: 421, body: { error: "not_held", message: "", nodes: [{ url: away.url }] } };
    url.searchParams.delete("local");
    return passOn(url);
  });
  const over = new AbortController();
  setMaxListeners(0, over.signal);
  t.after(() => (over.abort(), seed.close(), away.close()));
  const client = await connect({ nodes: [seed.url], timeoutMs: 600_000 });
  await assert.rejects(client.get(Uint8Array.of(0)), NoAnswerError);
  for (let i = 0; i < 520; i++) client.get(Uint8Array.of(0), { signal: over.signal }).catch(() => undefined);
  setTimeout(() => over.abort(), 60_000);
  const { value } = await client.get(RECORDS[7].key, { epoch: loaded, signal: over.signal });
  assert.equal(Buffer.from(value).toString(), RECORDS[7].value);
});

test("reads that run out of time behind a referral are not run again", async (t) => {
  simulate(t);
  const client = await connect({ nodes: [cluster.urls[0]], timeoutMs: 1000 });
  const { mock } = t.mock.method(globalThis, "fetch", async (url, { signal }) => {
    if (url.searchParams.get("key_hex") === "00") return sleep(600).then(() => Response.json({ error: "not_held", message: "" }, { status: 421 }));
    await once(signal, "abort");
    throw signal.reason;
  });
  await Promise.all([0, 1].map((byte) => assert.rejects(client.get(Uint8Array.of(byte)), NoAnswerError)));
  assert.equal(mock.calls.filter((call) => call.arguments[0].pathname === "/v1/key").length, 2);
});

test("an option that would be ignored is refused", async () => {
  const client = await connect();
  for (const options of [{ reverse: true }, { keysOnly: "false" }, { after: "A1" }, "A"]) await assert.rejects(client.range(options), RangeError);
  for (const options of [{ min_epoch: loaded }, { epoch: null }, loaded]) {
    await assert.rejects(client.get("A1", options), RangeError);
    await assert.rejects(client.root(options), RangeError);
  }
  await assert.rejects(connect({ witness: { keys: [], need: 1 } }), RangeError);
  await assert.rejects(connect({ witnesses: { keys: [], need: 0, needed: 1 } }), RangeError);
});

test("receipts pass between this package and the command line", async () => {
  const client = await connect();
  const file = join(cluster.folder, "receipt");
  const root = toHex((await client.root({ epoch: loaded })).root);
  assert.equal((await cluster.command(["root", "--epoch", `${loaded}`])).root, root);

  writeFileSync(file, (await client.get("A2", { epoch: loaded })).receipt());
  assert.equal((await cluster.command(["verify", file])).value, "value 2");
  writeFileSync(file, (await client.range({ end: "z", limit: 0, epoch: loaded })).receipt());
  assert.equal((await cluster.command(["verify", file, "--root", root])).complete, true);

  await cluster.command(["get", "nothing", "--epoch", `${loaded}`, "--save", file]);
  const absence = client.verifier.checkReceipt(readFileSync(file));
  assert.deepEqual([text(absence.key), absence.present, toHex(absence.header.root)], ["nothing", false, root]);
  await cluster.command(["range", "0", "z", "--epoch", `${loaded}`, "--save", file]);
  assert.deepEqual(pairs(client.verifier.checkReceipt(readFileSync(file))), RECORDS);
});

test("it follows the log from the first root, and looks back to it", async () => {
  const early = await connect();
  const genesis = await early.root({ epoch: 0 });
  const { signed_root: signedRoot } = await (await fetch(`${cluster.urls[0]}/v1/root?epoch=0`)).json();
  const client = await connect({ signedRoot, onBadAnswer: assert.fail });
  let { epoch } = await client.root();
  for (let i = 0; i < 3; i++) epoch = (await client.root({ minEpoch: epoch + 1 })).epoch;
  const resumed = await connect({ ...client.state, onBadAnswer: assert.fail });
  assert.deepEqual(await resumed.root({ epoch: 0 }), genesis);
  for (const old of [1, loaded, epoch - 1]) assert.equal((await resumed.root({ epoch: old })).epoch, old);
  assert.ok((await resumed.root()).epoch >= epoch);
});

const swap = (name, value) => (url) => url.searchParams.has(name) && url.searchParams.set(name, value);
const beforeLoading = (url) => url.searchParams.delete("min_epoch") ?? (url.pathname === "/v1/root" || url.searchParams.set("epoch", 1));
const LIES = {
  "a changed value": {
    reply: (body) => {
      body.proof &&= btoa(atob(body.proof).replace("value 2", "value 9"));
    },
  },
  "an answer to another question": { ask: (url) => [swap("key_hex", "4134")(url), swap("start_hex", "4132")(url)] },
  "an old answer": { ask: beforeLoading },
  "an old answer under a new epoch": { ask: beforeLoading, reply: (body) => Object.assign(body, { epoch: loaded }) },
};

for (const [name, lie] of Object.entries(LIES)) {
  test(`${name} is caught, and another node is asked`, async (t) => {
    simulate(t);
    const liar = await serveLiar(cluster.urls[1], lie);
    t.after(liar.close);
    const reads = [
      async (client) => assert.equal(text((await client.get("A2", { minEpoch: loaded })).value), "value 2"),
      async (client) => assert.deepEqual(pairs(await client.range({ prefix: "A", minEpoch: loaded })), RECORDS.slice(3, 6)),
    ];
    for (const read of reads) {
      await assert.rejects(read(await connect({ nodes: [liar.url] })), NoAnswerError);
      const caught = [];
      await read(await connect({ nodes: [liar.url, cluster.urls[0]], onBadAnswer: ({ node }) => caught.push(node) }));
      assert.deepEqual(caught, [liar.url]);
    }
  });
}

test("the manual's example compiles and runs from `npm pack`, outside the checkout", async () => {
  const cwd = scratchFolder();
  const { stdout } = await run("npm", ["pack", "--ignore-scripts", "--silent", "--pack-destination", cwd], { cwd: PACKAGE });
  writeFileSync(join(cwd, "package.json"), JSON.stringify({ type: "module" }));
  await run("npm", ["install", "--offline", "--no-audit", "--no-fund", `./${stdout.trim()}`], { cwd });
  const [, example] = /```js\n(.*?)```/s.exec(readFileSync(join(REPOSITORY, "docs", "browser-client.md"), "utf8"));
  writeFileSync(join(cwd, "main.ts"), example.replaceAll("pkg/", "example/").replace("c2hhcmRyb290…", cluster.registryKey).replace("http://127.0.0.1:7400", cluster.urls[0]));
  await run(join(PACKAGE, "node_modules", ".bin", "tsc"), ["--strict", "--module", "nodenext", "--target", "es2022", "main.ts"], { cwd });
  await cluster.load([{ key: "example/left-pad", value: "1.3.0" }]);
  assert.equal((await run(process.execPath, ["main.js"], { cwd })).stdout, "1.3.0\n1 true\nkey\n");
});

test("in Chromium", { skip: noBrowser }, async (t) => {
  const [browser, site, liar] = await Promise.all([launchBrowser(), serveLibrary(), serveLiar(cluster.urls[1], LIES["a changed value"])]);
  t.after(() => Promise.all([browser.close(), site.close(), liar.close()]));
  const page = await browser.newPage();
  await page.goto(site.url);

  await t.test("every vector", async () => {
    for (const name of VECTOR_FILES) {
      const answers = await page.evaluate(`import("/shardroot.js").then((l) => (${answerVectors})(l, ${JSON.stringify(readVectors(name))}))`);
      assert.deepEqual(answers.map((a) => [a.name, a.got]), answers.map((a) => [a.name, a.want]));
    }
  });

  await t.test("a live cluster, from another origin, past a liar", async () => {
    // A client does not wait long for a slow liar, so the honest nodes wait until it has been caught.
    const lieCaught = new Promise((resolve) => page.on("console", (message) => message.text() === "caught" && resolve()));
    await page.route(({ origin }) => cluster.urls.includes(origin), (route) => lieCaught.then(() => route.continue()));
    const options = { registryKey: cluster.registryKey, nodes: [liar.url, cluster.urls[0]], timeoutMs: 120_000 };
    const got = await page.evaluate(async ([options, minEpoch]) => {
      const { Client } = await import("/shardroot.js");
      const caught = [];
      const client = await Client.create({ ...options, onBadAnswer: ({ node }) => caught.push(node) && console.log("caught") });
      const record = await client.get("A2", { minEpoch });
      const range = await client.range({ prefix: "pkg/", limit: 0 });
      return {
        value: new TextDecoder().decode(client.verifier.checkReceipt(record.receipt()).value),
        present: (await client.get("A4")).present,
        records: range.records.length,
        advanced: (await client.root({ minEpoch: range.header.epoch + 1 })).epoch > range.header.epoch,
        caught,
      };
    }, [options, loaded]);
    assert.deepEqual(got, { value: "value 2", present: false, records: 2500, advanced: true, caught: [liar.url] });
  });
});

test("through nginx, from a page served over HTTPS", { skip: noBrowser || noNginx }, async (t) => {
  const [browser, front] = await Promise.all([launchBrowser(), startNginx(cluster.urls)]);
  t.after(() => Promise.all([browser.close(), front.close()]));
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  await page.goto(front.secureURL);
  const replies = [];
  page.on("response", (reply) => replies.push({ url: new URL(reply.url()), cache: reply.headers()["x-cache"] }));
  const read = (keys) =>
    page.evaluate(async ([options, keys, minEpoch]) => {
      const client = await (await import("/shardroot.js")).Client.create(options);
      const answers = [];
      for (const key of keys) answers.push(await client.get(key, { minEpoch }));
      answers.push(...(await client.getMany(keys)).answers, ...(await client.range({ end: "B", descending: true })).records);
      return answers.map((answer) => new TextDecoder().decode(answer.value));
    }, [{ registryKey: cluster.registryKey, front: front.secureURL }, keys, loaded]);

  const values = (records) => [...records, ...records, ...RECORDS.slice(0, 6).reverse()].map((r) => r.value);
  const [spread, crowd] = [RECORDS.slice(0, 12), Array(30).fill(RECORDS[100])];
  assert.deepEqual(await read(spread.map((r) => r.key)), values(spread));
  assert.deepEqual(replies.filter(({ url }) => url.origin !== front.secureURL), []);
  replies.length = 0;
  assert.deepEqual(await read(crowd.map((r) => r.key)), values(crowd));
  const hits = replies.filter(({ url, cache }) => url.pathname === "/v1/key" && cache === "HIT");
  assert.ok(hits.length >= crowd.length / 2, `${hits.length} reads came from the cache`);
});

test("behind a front, a false answer is asked for again under another URL", async (t) => {
  simulate(t);
  const liar = await serveLiar(cluster.urls[1], { reply: (body, url) => url.searchParams.has("attempt") || LIES["a changed value"].reply(body) });
  t.after(liar.close);
  let caught = 0;
  const client = await connect({ nodes: undefined, front: liar.url, onBadAnswer: () => caught++ });
  assert.deepEqual([text((await client.get("A2", { epoch: loaded })).value), caught], ["value 2", 1]);
  await assert.rejects(connect({ front: liar.url }), RangeError);
});

test("reads go on when a node dies", async () => {
  const client = await connect({ nodes: cluster.urls });
  process.kill(cluster.nodes[0].pid, "SIGKILL");
  assert.deepEqual(pairs(await client.range({ end: "B" })), RECORDS.slice(0, 6));
  assert.deepEqual(answered(await client.getMany(SOME_KEYS)), SOME);
});
