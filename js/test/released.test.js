// The client of the last release, built from this repository's history, against today's servers.

import assert from "node:assert/strict";
import { symlinkSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import { run, startCluster } from "./support/cluster.js";
import { PACKAGE, REPOSITORY, scratchFolder } from "./support/files.js";
import { publisherOf } from "./support/primary.js";

const RELEASE = "3a833e14";
const text = (bytes) => bytes && new TextDecoder().decode(bytes);

// In CI the test fails instead.
const noHistory = await run("git", ["cat-file", "-e", RELEASE], { cwd: REPOSITORY }).then(() => false, () => !process.env.CI && `the checkout lacks the commit ${RELEASE}`);

async function buildRelease() {
  const folder = scratchFolder();
  await run("git", ["archive", "--output", join(folder, "js.tar"), RELEASE, "js"], { cwd: REPOSITORY });
  await run("tar", ["-xf", "js.tar"], { cwd: folder });
  symlinkSync(join(PACKAGE, "node_modules"), join(folder, "js", "node_modules"));
  await run(process.execPath, [join("scripts", "build.js")], { cwd: join(folder, "js") });
  const load = (name) => import(pathToFileURL(join(folder, "js", "dist", name)));
  return { ...(await load("shardroot.js")), ...(await load("publisher.js")) };
}

test(`the client of ${RELEASE}`, { skip: noHistory }, async (t) => {
  const [released, cluster] = await Promise.all([buildRelease(), startCluster("--nodes", "3").then((c) => (t.after(c.stop), c))]);
  const publisher = await released.Publisher.create(cluster.config);
  t.after(() => publisher.close());
  const reader = await released.Client.create({ registryKey: cluster.registryKey, nodes: cluster.urls });
  const watcher = await reader.watch({ prefix: "a/" });
  const writes = [{ key: "a/2", value: "two", ifAbsent: true }, { key: "z", value: "last" }];
  const [put, commit] = [await publisher.put("a/1", "one", { ifAbsent: true }), await publisher.commit({ writes })];

  await t.test("writes and commits", async () => {
    assert.deepEqual([put.outcome, commit.outcome, put.id.length], ["sealed", "sealed", 48]);
    assert.equal((await publisher.put("a/1", "again", { ifAbsent: true })).reason, "condition_failed");
    const many = await publisher.write(Array.from({ length: 300 }, (_, i) => ({ key: `m/${i}`, value: "v" })));
    assert.deepEqual(many.filter((r) => r.outcome !== "sealed"), []);
    assert.deepEqual(await publisher.deleteRange({ prefix: "m/" }), { deleted: 300, kept: 0 });
  });

  await t.test("reads", async () => {
    const { epoch } = commit;
    const answer = await reader.get("a/1", { minEpoch: epoch });
    assert.deepEqual([text(answer.value), text(reader.verifier.checkReceipt(answer.receipt()).value)], ["one", "one"]);
    assert.deepEqual((await reader.getMany(["a/2", "b", "z"], { epoch })).answers.map(({ value }) => text(value)), ["two", undefined, "last"]);
    assert.deepEqual((await reader.range({ epoch })).records.map(({ key }) => text(key)), ["a/1", "a/2", "z"]);
  });

  await t.test("watches", async () => {
    const seen = [];
    while (watcher.header.epoch < commit.epoch) {
      const { header, changes } = await watcher.next();
      seen.push(...changes.map(({ key, value }) => [header.epoch, text(key), text(value)]));
    }
    assert.deepEqual(seen, [[put.epoch, "a/1", "one"], [commit.epoch, "a/2", "two"]]);
  });

  await t.test("has ids that today's publisher retries", async () => {
    const today = await publisherOf(t, cluster.config);
    // If either were taken for a new write, its condition would fail.
    assert.deepEqual(await today.put("a/1", "one", { ifAbsent: true, retryOf: put.id }), put);
    assert.deepEqual(await today.commit({ writes, retryOf: commit.id }), commit);
  });
});
