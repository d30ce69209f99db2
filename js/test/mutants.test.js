// Go's verifier answers seeded mutations of the shared vectors, and this one must answer the same.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import * as library from "shardroot";
import { run } from "./support/cluster.js";
import { REPOSITORY, scratchFolder, VECTOR_FILES } from "./support/files.js";
import { answerVectors } from "./support/vectors.js";

test("both verifiers agree on mutated vectors", async (t) => {
  const folder = scratchFolder();
  const seed = process.env.MUTANT_SEED ?? "1";
  await run("go", ["test", "./verify", "-run=^TestMutated", `-mutants=${folder}`, `-mutant-seed=${seed}`], { cwd: REPOSITORY });
  let [accepted, rejected] = [0, 0];
  for (const file of VECTOR_FILES) {
    await t.test(file, async () => {
      for (const { name, got, want } of await answerVectors(library, JSON.parse(readFileSync(join(folder, file), "utf8")))) {
        assert.deepEqual({ name, answer: got }, { name, answer: want });
        if (got) accepted++;
        else rejected++;
      }
    });
  }
  const counts = `${accepted} mutants were accepted, and ${rejected} rejected`;
  t.diagnostic(counts);
  assert.ok(accepted > 50 && rejected > 1000, counts);
});
