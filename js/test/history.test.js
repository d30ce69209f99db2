// Kept history on a real cluster: the client, its watcher, and the status page in Chromium.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Publisher } from "../dist/publisher.js";
import { Client, HistoryError, NoAnswerError, VerificationError } from "../dist/shardroot.js";
import { launchBrowser, noBrowser } from "./support/browser.js";
import { startCluster } from "./support/cluster.js";

const EVIL = "<b>evil</b>";
const text = (bytes) => Buffer.from(bytes).toString();
const told = (versions) => versions.map(({ epoch, deleted, value }) => [epoch, deleted ? undefined : text(value)]);
const MANY = Array.from({ length: 300 }, (_, i) => `keys/many/${String(i).padStart(3, "0")}`);
const LEFT = MANY.filter((_, i) => i % 10 === 0);

let cluster, publisher, options, state, story;

async function write(...writes) {
  const results = await publisher.write(writes);
  assert.deepEqual(new Set(results.map((r) => r.outcome)), new Set(["sealed"]));
  return Math.max(...results.map((r) => r.epoch));
}

/** Returns the first update that leads to another root. */
async function nextChange(watcher) {
  for (const left = Buffer.from(watcher.header.root); ; ) {
    const update = await watcher.next();
    if (!left.equals(update.header.root)) return update;
  }
}

// Alice's key is swapped, deleted and put back while her phone is away for longer than the window.
before(async () => {
  cluster = await startCluster("--window", "12");
  await cluster.command(["keep-history", "keys/"]);
  const config = JSON.parse(readFileSync(join(cluster.folder, "dev", "client.json"), "utf8"));
  publisher = await Publisher.create(config);
  options = { registryKey: config.registry_key, nodes: cluster.urls, history: config.history };
  story = [[await write({ key: "keys/alice", value: "good" }), "good"]];
  state = (await publisher.client.watch({ prefix: "keys/a", checkHistory: true })).save();
  const many = (value) => MANY.map((key) => (value || LEFT.includes(key) ? { key, value: value ?? "2" } : { key, delete: true }));
  for (const [value, others] of [[EVIL, many("0")], [undefined, many("1")], ["good", many()]]) {
    const [epoch] = await Promise.all([write({ key: "keys/alice", value, delete: !value }), write(...others)]);
    story.unshift([epoch, value]);
  }
  while (await publisher.client.get("keys/alice", { epoch: story[0][0] }).catch(() => false)) await sleep(200);
});
after(() => {
  publisher?.close();
  return cluster.stop();
});

test("a key's history, and what it was at any epoch", async () => {
  const client = await Client.create(options);
  const whole = await client.history("keys/alice");
  assert.deepEqual([told(whole.versions), whole.complete], [story, true]);
  const newest = await client.history("keys/alice", { limit: 2 });
  assert.deepEqual([told(newest.versions), newest.complete], [story.slice(0, 2), false]);
  for (let epoch = story[3][0] - 1; epoch <= story[0][0] + 1; epoch++) {
    assert.deepEqual(told([await client.getAsOf("keys/alice", epoch)]), [story.find(([from]) => from <= epoch) ?? [0, undefined]]);
  }
  await assert.rejects(client.getAsOf("keys/alice", 1e9), NoAnswerError);
  await assert.rejects(client.history("keys/alice", { since: 1e9 }), NoAnswerError);
  for (const [key, how] of [["other"], ["keys/a\0"], ["keys/a", { since: -1 }], ["keys/a", { limit: 0.5 }], ["keys/a", { epoch: 1 }]]) {
    await assert.rejects(client.history(key, how), RangeError);
  }
  assert.equal((await publisher.put("keys/alice\0", "forged")).reason, "bad_input");
});

test("receipts pass between this client and the command line", async () => {
  const [client, unaware, file] = [await Client.create(options), await Client.create({ ...options, history: [] }), join(cluster.folder, "receipt")];
  const since = story[2][0];
  writeFileSync(file, (await client.history("keys/alice", { since })).receipt());
  const checked = await cluster.command(["verify", file]);
  assert.deepEqual([checked.key, checked.since, checked.versions], ["keys/alice", since, 3]);
  assert.deepEqual(told(client.verifier.checkReceipt(readFileSync(file)).history.versions), story.slice(0, 3));
  assert.equal(unaware.verifier.checkReceipt(readFileSync(file)).history, undefined);
  await cluster.command(["get", "keys/alice", "--as-of", `${since}`, "--save", file]);
  const { history } = client.verifier.checkReceipt(readFileSync(file));
  assert.deepEqual([history.asOf, told(history.versions)], [since, [story[2]]]);

  for (const descending of [false, true]) {
    const want = (descending ? LEFT.toReversed() : LEFT).slice(0, 12);
    const listed = await client.range({ prefix: "keys/many/", limit: 12, descending });
    assert.deepEqual(listed.records.map((r) => text(r.key)), want);
    writeFileSync(file, listed.receipt());
    assert.equal((await cluster.command(["verify", file])).records, 12);
    await cluster.command(["range", "--prefix", "keys/many/", "--limit", "12", `--descending=${descending}`, "--save", file]);
    assert.deepEqual(client.verifier.checkReceipt(readFileSync(file)).records.map((r) => text(r.key)), want);
    assert.throws(() => unaware.verifier.checkReceipt(readFileSync(file)), VerificationError);
  }
});

test("a watcher resumes from its saved state, and sees what was undone meanwhile", async () => {
  const watcher = await (await Client.create(options)).resumeWatch(state, { checkHistory: true });
  const { changes, versions } = await nextChange(watcher);
  assert.deepEqual([changes, told(versions)], [[], story.slice(0, 3)]);

  const again = await (await Client.create(options)).resumeWatch(watcher.save(), { checkHistory: true });
  const epoch = await write({ key: "keys/ann", value: "new" });
  let update;
  do update = await again.next();
  while (update.header.epoch < epoch);
  assert.deepEqual([update.changes.map((c) => text(c.key)), told(update.versions)], [["keys/ann"], [[epoch, "new"]]]);
});

test("a watcher finds a version that differs from the one it saw", async () => {
  const client = await Client.create(options);
  const sha256 = (bytes) => createHash("sha256").update(bytes).digest();
  const sealed = (body) => Buffer.concat([body, sha256(body)]);
  const body = Buffer.from(state.subarray(0, -32));
  await assert.rejects(client.resumeWatch(state.subarray(0, -1)), VerificationError);
  // The state has the hash once for the key, and once for its version.
  body[body.indexOf(sha256("good"))] ^= 1;
  await assert.rejects(client.resumeWatch(sealed(body), { checkHistory: true }), /is not as its newest version says/);
  body[body.indexOf(sha256("good"))] ^= 1;
  const watcher = await client.resumeWatch(sealed(body), { checkHistory: true });
  await assert.rejects(nextChange(watcher), (error) => error instanceof HistoryError && /altered/.test(error.message));
});

test("the status page shows a key's history, and lists a prefix", { skip: noBrowser }, async (t) => {
  const browser = await launchBrowser();
  t.after(() => browser.close());
  const [page, errors] = [await browser.newPage(), []];
  page.on("pageerror", (error) => errors.push(error.message));
  await page.goto(cluster.urls[0]);
  const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
  const verified = async (box) => {
    const [download] = await Promise.all([page.waitForEvent("download"), page.click(`${box} >> text=Save the receipt`)]);
    return cluster.command(["verify", await download.path()]);
  };
  await shows("#verdict", /healthy/);

  await page.fill("#prefix", "keys/many/");
  await page.press("#prefix", "Enter");
  await shows("#listed .badge", "Records 1 to 25 proven");
  assert.deepEqual(await page.locator("#listed td:first-child").allTextContents(), LEFT.slice(0, 25));
  await page.click("text=Show the next");
  await shows("#listed .badge", "30 records proven to be all");
  assert.deepEqual(await page.locator("#listed td").allTextContents(), LEFT.slice(25).flatMap((key) => [key, "2"]));
  assert.equal((await verified("#listed")).records, 5);

  await page.fill("#prefix", "keys/ali");
  await page.click("#list");
  await page.click("#listed >> text=keys/alice");
  await shows("#result .value", "good");
  await page.click("#history");
  await shows("#result .badge", "Whole history proven: 4 versions");
  assert.deepEqual(await page.locator("#result td").allTextContents(), story.flatMap(([epoch, value]) => [`${epoch}`, value ?? "deleted"]));
  assert.equal(await page.locator("#result b").count(), 0);
  assert.equal((await verified("#result")).versions, 4);

  await page.fill("#key", "other");
  await page.click("#history");
  await shows("#result .problem", 'History is kept only under "keys/".');

  // A node that leaves out the newest version is caught.
  await page.route((url) => url.pathname === "/v1/range", async (route) => {
    const url = new URL(route.request().url());
    const older = Buffer.alloc(9, 0xff);
    older.writeBigInt64BE(~BigInt(story[1][0]), 1);
    url.searchParams.set("start_hex", url.searchParams.get("start_hex") + older.toString("hex"));
    await route.fulfill({ response: await route.fetch({ url: url.href }) });
  });
  await page.fill("#key", "keys/alice");
  await page.click("#history");
  await shows("#result .problem", "leaves a gap");
  assert.deepEqual(errors, []);
});

test("a range's delete leaves versions that its config does not know of", async (t) => {
  await write({ key: "keys/zed", value: "v" }, { key: `keyz\0${"x".repeat(9)}\0`, value: "it only looks like a version" });
  const unaware = await Publisher.create({ ...JSON.parse(readFileSync(join(cluster.folder, "dev", "client.json"), "utf8")), history: [] });
  t.after(() => unaware.close());
  assert.deepEqual(await unaware.deleteRange({ start: "keys/z", end: "l" }), { deleted: 2, kept: 0 });
});

// The Go client has the same cases, in internal/testing/e2e/oldconfig_test.go.
test("states and configs from before keep-history hide nothing", async () => {
  const unaware = await Client.create({ ...options, history: [] });
  const epoch = await write({ key: "keys/old", value: "first" });
  const [saved, whole] = [(await unaware.watch({ keys: ["keys/old"], epoch })).save(), await unaware.watch({ prefix: "keys/old", epoch })];
  await write({ key: "keys/old", value: "evil" });
  const minEpoch = await write({ key: "keys/old", value: "first" }, { key: Uint8Array.of(...Buffer.from("keyx"), 0, ...Array(8).fill(0xff), 0xf0, 0), value: "it only looks like a version" });
  await assert.rejects(unaware.range({ prefix: "keys/old", minEpoch }), { name: "OldConfigError" });
  await assert.rejects(whole.catchUp(), { name: "OldConfigError" });
  assert.equal((await unaware.range({ prefix: "keyx" })).records.length, 1);
  for (const state of [saved, whole.save()]) {
    const watcher = await publisher.client.resumeWatch(state, { checkHistory: true });
    const { changes, versions, netOnly } = await watcher.catchUp();
    assert.deepEqual([changes, versions.map(({ value }) => text(value)), netOnly], [[], ["first", "evil"], false]);
    const again = await publisher.client.resumeWatch(watcher.save(), { checkHistory: true });
    assert.deepEqual((await again.catchUp()).versions, []);
  }
});
