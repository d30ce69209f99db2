import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

export const PACKAGE = fileURLToPath(new URL("../..", import.meta.url));
export const REPOSITORY = join(PACKAGE, "..");
const VECTORS = join(REPOSITORY, "testdata", "vectors");

/** The vector files that the public API can run. The other one holds intermediate values. */
export const VECTOR_FILES = [...readdirSync(VECTORS).filter((name) => name.endsWith(".json") && name !== "values.json"), "outcomes/outcomes.json"];

export function readVectors(name) {
  return JSON.parse(readFileSync(join(VECTORS, name), "utf8"));
}

/** Makes a folder that is removed when the process exits. */
export function scratchFolder() {
  const folder = mkdtempSync(join(tmpdir(), "shardroot-js-"));
  process.on("exit", () => rmSync(folder, { recursive: true, force: true }));
  return folder;
}
