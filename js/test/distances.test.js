// Load does not pass for distance. The Go client has the same case, in distance_test.go.

import assert from "node:assert/strict";
import { test } from "node:test";
import { build } from "esbuild";

const { outputFiles } = await build({ entryPoints: [new URL("../src/distances.ts", import.meta.url).pathname], bundle: true, format: "esm", write: false });
const { Distances } = await import(`data:text/javascript,${encodeURIComponent(outputFiles[0].text)}`);

/** Returns the round trip of a near node once it has been surveyed, and has taken so long for each reply. */
async function surveyed(t, delaysMs) {
  let nowMs = 0;
  t.mock.method(performance, "now", () => nowMs);
  const distances = new Distances(async () => (nowMs += delaysMs.shift()));
  for (let i = 0; i < 10; i++) distances.note("http://node", 1);
  assert.ok(await distances.survey("http://node"));
  return distances.of("http://node");
}

test("a busy node does not seem far", async (t) => {
  assert.equal(await surveyed(t, [30, 90, 60]), 1);
});

test("a node whose way has grown does", async (t) => {
  assert.equal(await surveyed(t, [84, 80, 90]), 80);
});
