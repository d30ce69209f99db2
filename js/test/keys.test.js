import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";

test("the tests' keys can be made while garbage is collected", () => {
  const program = `
    import { newKeyPair } from "${new URL("support/keys.js", import.meta.url)}";
    for (let i = 0; i < 30_000; i++) newKeyPair();`;
  const flags = ["--max-semi-space-size=1", "--input-type=module"];
  const { status, stderr } = spawnSync(process.execPath, [...flags, "--eval", program], { timeout: 120_000, killSignal: "SIGKILL" });
  assert.equal(status, 0, stderr.toString());
});
