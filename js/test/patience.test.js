// The publisher beside primaries that are silent, or behind a slow link.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { TestLog } from "./support/log.js";
import { configOf, frameOf, publisherOf, scripted, seal, servePrimary } from "./support/primary.js";
import { serve } from "./support/server.js";

const limited = { outcome: "refused", reason: "rate_limited" };
const outcomes = (results) => [...new Set(results.map((r) => r.outcome))];
const records = (count) => Array.from({ length: count }, (_, i) => ({ key: `k${i}`, value: "v".repeat(1000) }));
const two = [{ key: "a", value: "" }, { key: "z", value: "" }];

describe("patience", { concurrency: true }, () => {
  test("a refused write is tried again while another primary is silent", async (t) => {
    const log = new TestLog().seal(2);
    let [requests, retried] = [0];
    const retry = new Promise((resolve) => (retried = resolve));
    const primaries = [await servePrimary(t, () => (++requests === 1 ? limited : (retried(), seal(log)))), await servePrimary(t, () => retry.then(() => seal(log)))];
    const seed = await serve((url) => url.pathname !== "/v1/map" ? log.answer(url) : { body: {
      version: 1,
      nodes: primaries.map((p, i) => ({ id: i + 1, url: seed.url, write_url: p.url })),
      routes: ["", "6d"].map((lo, i) => ({ lo_hex: lo, primary: i + 1, members: [i + 1] })),
    } });
    t.after(seed.close);
    assert.deepEqual(outcomes(await (await publisherOf(t, configOf(log, [seed.url]))).write(two)), ["sealed"]);
  });

  test("a refused write is tried again while another in its request is undecided", async (t) => {
    let first;
    const { publisher } = await scripted(t, (log, response) => {
      if (!first) return void (first = response).write(frameOf(limited, [0]));
      if (!first.writableEnded) first.end(frameOf(seal(log), [1]));
      return seal(log);
    });
    assert.deepEqual(outcomes(await publisher.write(two)), ["sealed"]);
  });

  test("requests shrink to fit a slow link, and grow again", async (t) => {
    const counts = [];
    const { publisher } = await scripted(t, async (log, _, { count }) => {
      if (counts.push(count) > 1 && count <= 1000) return seal(log);
    });
    assert.deepEqual(outcomes(await publisher.write(records(2000))), ["sealed"]);
    assert.ok(counts[1] < 20 && Math.max(...counts.slice(1)) > 40, `the requests had ${counts} writes`);
  });

  test("a backlog does not wait for a node that has stopped deciding", async (t) => {
    let requests = 0;
    const { publisher } = await scripted(t, async (_, response) => {
      requests++;
      await sleep(3500);
      response.destroy();
    }, { patienceMs: 2000 });
    assert.deepEqual(outcomes(await publisher.write(records(2000))), ["unknown"]);
    assert.ok(requests <= 20, `it made ${requests} requests`);
  });
});
