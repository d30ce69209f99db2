// A client that was shipped with the founding key, against a real cluster whose sealers are all replaced.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "shardroot";
import { startCluster } from "./support/cluster.js";

const text = (bytes) => new TextDecoder().decode(bytes);

test("it follows replaced sealers from the founding key, and old receipts still verify", async (t) => {
  const cluster = await startCluster("--nodes", "3", "--shards", "4");
  t.after(cluster.stop);
  const connect = (options) =>
    Client.create({ registryKey: cluster.registryKey, nodes: cluster.urls, onBadAnswer: assert.fail, ...options });
  const [running, sleeping] = [await connect(), await connect()];
  const first = await cluster.load([{ key: "k", value: "founders" }]);
  const old = (await sleeping.get("k", { minEpoch: first })).receipt();

  let epoch;
  for (const value of ["sealer-1", "sealer-2", "sealer-3"]) {
    await cluster.replaceSealer(value);
    epoch = await cluster.load([{ key: "k", value }]);
    assert.equal(text((await running.get("k", { minEpoch: epoch })).value), value);
  }
  assert.notDeepEqual(running.state.registryKey, sleeping.state.registryKey);

  const recent = (await running.get("k", { epoch })).receipt();
  for (const client of [running, await connect(sleeping.state), await connect(running.state), await connect()]) {
    assert.equal(text(client.verifier.checkReceipt(recent).value), "sealer-3");
    assert.equal(text((await client.get("k", { minEpoch: epoch })).value), "sealer-3");
    assert.equal(text((await client.get("k", { epoch: first })).value), "founders");
    assert.equal(text(client.verifier.checkReceipt(old).value), "founders");
    assert.equal(client.verifier.fingerprint, (await cluster.command(["status"])).key_fingerprint);
  }
});
