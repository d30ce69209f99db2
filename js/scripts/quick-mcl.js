// An esbuild plugin that makes mcl-wasm start sooner. It changes only the
// library's loader, never its WebAssembly, and fails the build if a new version
// has a different loader. The test vectors run against the result.

import { readFile } from "node:fs/promises";
import { createRequire } from "node:module";

const require = createRequire(import.meta.url);

/** The size of mcl-wasm's stack, whose contents mean nothing between calls. */
const STACK_BYTES = 1 << 20;
/** Changed bytes that are closer than this are stored as one piece. */
const MAX_GAP_BYTES = 64;

/** Runs in the bundle. The library's own decoder makes a call for each of its 436,000 bytes. */
const DECODER = `function decodeBase64(encoded) {
  if (Uint8Array.fromBase64) return Uint8Array.fromBase64(encoded);
  const text = atob(encoded), bytes = new Uint8Array(text.length);
  for (let i = 0; i < text.length; i++) bytes[i] = text.charCodeAt(i);
  return bytes;
}`;

/** Sets the library up for BN254 now, and returns what that wrote to its memory as [address, base64] pieces. */
async function curveConstants() {
  const { BN_SNARK1, MCLBN_COMPILED_TIME_VAR } = require("mcl-wasm/dist/constants.js");
  const wasm = await require("mcl-wasm/dist/mcl_c.js")({});
  const before = new Uint8Array(wasm.wasmMemory.buffer).slice();
  if (wasm._mclBn_init(BN_SNARK1, MCLBN_COMPILED_TIME_VAR) !== 0) throw new Error("mcl-wasm did not start");
  const after = Buffer.from(wasm.wasmMemory.buffer);
  if (after.length !== before.length) throw new Error("mcl-wasm's memory grew while it started");

  const stackTop = wasm.stackSave();
  const pieces = [];
  for (const [address, byte] of after.entries()) {
    if (byte === before[address] || (address >= stackTop - STACK_BYTES && address < stackTop)) continue;
    if (address - pieces.at(-1)?.end < MAX_GAP_BYTES) pieces.at(-1).end = address + 1;
    else pieces.push({ start: address, end: address + 1 });
  }
  return pieces.map(({ start, end }) => [start, after.toString("base64", start, end)]);
}

async function patch(path, original, replacement) {
  const source = await readFile(path, "utf8");
  if (!source.includes(original)) throw new Error(`${path} no longer has: ${original}`);
  return { contents: `${source.replace(original, () => replacement)}\n${DECODER}` };
}

export const quickMcl = {
  name: "quick-mcl",
  setup(bundler) {
    bundler.onLoad({ filter: /mcl-wasm.dist.mcl_c\.js$/ }, ({ path }) =>
      patch(path, "Uint8Array.from(atob(wasmBase64), function (c) { return c.charCodeAt(0); })", "decodeBase64(wasmBase64)"),
    );
    bundler.onLoad({ filter: /mcl-wasm.dist.mcl\.js$/ }, async ({ path }) =>
      patch(
        path,
        "const r = exports.mod._mclBn_init(curveType, constants_1.MCLBN_COMPILED_TIME_VAR);",
        `for (const [address, piece] of ${JSON.stringify(await curveConstants())}) exports.HEAP8.set(decodeBase64(piece), address);
         const r = curveType === constants_1.BN_SNARK1 ? 0 : -1;`,
      ),
    );
  },
};
