// A publisher's outcomes on real clusters whose nodes die or lie.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { run, startCluster } from "./support/cluster.js";
import { PACKAGE, REPOSITORY, scratchFolder } from "./support/files.js";
import { publisherOf } from "./support/primary.js";

const ended = ({ outcome, reason }) => [outcome, reason];
const getJSON = async (url) => (await fetch(url)).json();

async function started(t, ...flags) {
  const cluster = await startCluster("--sealers", "1", ...flags);
  t.after(cluster.stop);
  return cluster;
}

/** Returns the processes of a key's shard, with the primary first. */
async function membersOf(cluster, key, url = cluster.urls[0]) {
  const map = await getJSON(`${url}/v1/map`);
  const { primary, members } = map.routes.findLast((route) => route.lo_hex <= Buffer.from(key).toString("hex"));
  return [...new Set([primary, ...members])].map((id) => cluster.nodes.find(({ name }) => name === map.nodes.find((node) => node.id === id).name));
}

describe("on real clusters", { concurrency: true }, () => {
  for (const [survivor, signal] of ["primary", "backup"].flatMap((role) => [[role, "SIGKILL"], [role, "SIGSTOP"]])) {
    test(`a shard with only its ${survivor} left after ${signal} refuses within ten beats`, async (t) => {
      // With a spare node, the shard would soon have a quorum again.
      const cluster = await started(t, "--nodes", "3", "--epoch-interval", "2s");
      const publisher = await publisherOf(t, cluster.config);
      assert.equal((await publisher.put("k", "first")).outcome, "sealed");
      // These leave idle connections to every node, on which a paused one takes a request and says nothing.
      const spread = Array.from({ length: 64 }, (_, i) => ({ key: Uint8Array.of(4 * i + 1), value: "" }));
      await Promise.all([publisher.write(spread), publisher.commit({ writes: spread.map(({ key }) => ({ key: Uint8Array.of(...key, 0), value: "" })) })]);
      const members = await membersOf(cluster, "k");
      const [left] = members.splice(survivor === "primary" ? 0 : 1, 1);
      for (const { pid } of members) process.kill(pid, signal);
      await sleep(500);
      const [{ beat }, began] = [await getJSON(`${left.url}/v1/statement`), performance.now()];
      const results = await Promise.all([
        publisher.put("k", "lost"),
        publisher.commit({ writes: [{ key: "0", value: "lost" }, { key: "k", value: "lost" }] }),
        publisher.commit({ writes: [{ key: "k/alone", value: "lost" }] }),
        publisher.write(Array.from({ length: 5000 }, (_, i) => ({ key: `k/${i}`, value: "lost" }))),
      ]);
      if (signal === "SIGSTOP") for (const { pid } of members) process.kill(pid, "SIGKILL");
      t.diagnostic(`it took ${Math.round(performance.now() - began)} ms, with the reasons ${[...new Set(results.flat().map((r) => r.reason))]}`);
      assert.deepEqual(new Set(results.flat().map((r) => r.outcome)), new Set(["refused"]));
      const beats = (await getJSON(`${left.url}/v1/statement`)).beat - beat;
      assert.ok(beats <= 10, `it took ${beats} beats`);
      assert.equal(new TextDecoder().decode((await publisher.client.get("k")).value), "first");
    });
  }

  test("without sealers, a write that has left is unknown, and later ones are refused unsent", async (t) => {
    const cluster = await started(t, "--nodes", "3", "--shards", "1");
    const publisher = await publisherOf(t, cluster.config, { patienceMs: 500 });
    assert.equal((await publisher.put("a", "")).outcome, "sealed");
    const [sealer] = cluster.sealers;
    process.kill(sealer.pid, "SIGKILL");
    const unsure = await publisher.put("b", "");
    assert.deepEqual([ended(unsure), ended(await publisher.put("c", ""))], [["unknown", "no_root"], ["refused", "no_root"]]);
    cluster.restart(sealer);
    const patient = await publisherOf(t, cluster.config, { patienceMs: 60_000 });
    assert.equal((await patient.put("b", "", { retryOf: unsure.id })).outcome, "sealed");
    assert.equal((await patient.client.get("c")).present, false);
  });

  test("a program with a wrong clock does not end while it waits for a second statement", async (t) => {
    const { config } = await started(t, "--nodes", "3", "--shards", "1");
    const program = `
      import { Publisher } from "shardroot/publisher";
      const [{ config, skewMs }, now] = [JSON.parse(process.argv[1]), Date.now];
      Date.now = () => now() + skewMs;
      console.log((await (await Publisher.create(config)).put("k" + skewMs, "v")).outcome);`;
    // Whether anything else keeps a program running at that moment is a matter of chance, so there are several.
    for (const skewMs of [-240_000, -120_000, -60_000, -30_000, 30_000, 60_000, 120_000, 240_000]) {
      const { stdout } = await run(process.execPath, ["--input-type=module", "--eval", program, JSON.stringify({ config, skewMs })], { cwd: PACKAGE });
      assert.equal(stdout, "sealed\n");
    }
  });

  test("a primary that calls a write refused, and keeps it", async (t) => {
    const liar = join(scratchFolder(), "liar");
    await run("go", ["test", "./internal/testing/e2e", "-count=1", "-run=^TestBuildTheLiar$", `-liar=${liar}`], { cwd: REPOSITORY });
    const cluster = await started(t, "--nodes", "3", "--shards", "3");
    const [primary, other] = await membersOf(cluster, "!");
    process.kill(primary.pid, "SIGKILL");
    await sleep(100);
    cluster.restart(primary, liar);
    const [hasty, patient] = [await publisherOf(t, cluster.config, { patienceMs: 0 }), await publisherOf(t, cluster.config, { patienceMs: 60_000 })];
    do assert.equal((await patient.put("!", "")).outcome, "sealed");
    while ((await membersOf(cluster, "!", other.url))[0] !== primary);
    // A first write also fetches a root and the map, and the next must reach the liar before its cue does.
    await hasty.put("!", "");
    // The liar refuses and keeps the writes after one to "!keep". A write to K!revoked is its cue to order the one that it has kept for K!hold.
    const keep = async (key) => (await hasty.write([{ key: "!keep", value: "" }, { key: `${key}!hold`, value: "" }]))[1];
    const isPresent = async (key) => (await patient.client.get(key, { minEpoch: (await patient.put("z", "")).epoch })).present;

    await t.test("is not believed if it orders that in time", async () => {
      const kept = keep("\x01");
      await sleep(1500);
      await patient.put("\x01!revoked", "");
      assert.deepEqual([(await kept).outcome, await isPresent("\x01!hold")], ["sealed", true]);
    });

    await t.test("cannot order it once it is reported refused", async () => {
      assert.deepEqual(ended(await keep("\x02")), ["refused", "forbidden"]);
      await patient.put("\x02!revoked", "");
      assert.equal(await isPresent("\x02!hold"), false);
      assert.ok(readFileSync(primary.log, "utf8").match(/lied as a primary: revoked/g).length > 1, "the liar has missed a cue");
    });
  });
});
