// An esbuild plugin that supplies src/mcl-code: mcl-wasm's WebAssembly, set up for BN254 and without the code that no check can reach.
// No function that stays is changed by hand, and a call of one that was left out traps. test/curve.test.js compares the result with the whole library.

import { readFile } from "node:fs/promises";
import { createRequire } from "node:module";
import { deflateSync } from "node:zlib";
import binaryen from "binaryen";

const require = createRequire(import.meta.url);

/** The size of mcl-wasm's stack, whose contents mean nothing between calls. */
const STACK_BYTES = 1 << 20;
/** Bytes that are closer than this are stored as one piece. */
const MAX_GAP_BYTES = 64;
/** An array of functions has one for each number of limbs, up to 24. */
const ARRAY_WORDS = 25;

/** Returns the library's memory once it is set up, without its stack and the parameters of its curves as text, which only the set-up reads. */
async function memoryAfterSetUp() {
  const { BN_SNARK1, MCLBN_COMPILED_TIME_VAR } = require("mcl-wasm/dist/constants.js");
  const wasm = await require("mcl-wasm/dist/mcl_c.js")({});
  if (wasm._mclBn_init(BN_SNARK1, MCLBN_COMPILED_TIME_VAR) !== 0) throw new Error("mcl-wasm did not start");
  const memory = Buffer.from(wasm.wasmMemory.buffer).fill(0, wasm.stackSave() - STACK_BYTES, wasm.stackSave());
  for (const { index, 0: digits } of memory.toString("latin1").matchAll(/(?<=\0)(0x)?[0-9a-fA-F]{32,}(?=\0)/g)) memory.fill(0, index, index + digits.length);
  return memory;
}

/** Returns the data segments that give an instance that memory. */
function dataOf(memory) {
  const pieces = [];
  for (const [address, byte] of memory.entries()) {
    if (byte === 0) continue;
    if (address - pieces.at(-1)?.end < MAX_GAP_BYTES) pieces.at(-1).end = address + 1;
    else pieces.push({ start: address, end: address + 1 });
  }
  return pieces.map(({ start, end }) => ` (data (i32.const ${start}) "${memory.toString("hex", start, end).replace(/../g, "\\$&")}")\n`).join("");
}

/**
 * The library calls much of its code through pointers. This returns the table with just the functions whose pointer reachable
 * code can get: from a variable that the set-up has stored, from a constant array, or as a literal that it could call.
 */
function tableOf(text, table, memory) {
  const bodies = new Map(text.split("\n (func ").slice(1).map((body) => [body.slice(0, body.search(/\s/)), body]));
  const [reached, entries] = [new Set(text.match(/(?<=^ \(export "\w+" \(func )[^)]+/gm)), new Map()];
  const constantsEnd = Number(text.match(/(?<=^ \(data \S+ \(i32\.const )\d+/gm).at(-1));
  const typeOf = (index) => /\(type \S+\)/.exec(bodies.get(table[index - 1]) ?? "")?.[0];
  for (const name of reached) {
    const body = bodies.get(name);
    const numbers = (pattern) => (body.match(pattern) ?? []).map(Number);
    for (const callee of body.match(/(?<=\(call )[^\s)]+/g) ?? []) if (bodies.has(callee)) reached.add(callee);
    const variables = numbers(/(?<=\(i32\.load\s+\(i32\.const )\d+/g);
    const arrays = numbers(/(?<=\(i32\.const |offset=)\d{5}\b/g).filter((address) => address < constantsEnd);
    const stored = [...variables, ...arrays.flatMap((address) => Array.from({ length: ARRAY_WORDS }, (_, i) => address + 4 * i))].map((address) => memory.readUint32LE(address));
    // A call's last operand is its target. Only one that is a local can be a literal.
    const viaLocals = Array.from(body.matchAll(/^( +)\(call_indirect \S+ (\(type \S+\))\n(?:\1 .*\n)*?\1 \(local\.get \S+\)\n\1\)/gm), ([, , type]) => type);
    const literals = numbers(/(?<=\(i32\.const )\d+/g).filter((index) => viaLocals.includes(typeOf(index)));
    for (const index of [...stored, ...literals]) if (table[index - 1]) reached.add(entries.set(index, table[index - 1]).get(index));
  }
  return Array.from(entries, ([index, name]) => ` (elem (i32.const ${index}) ${name})\n`).join("");
}

function replace(text, pattern, replacement) {
  if (!pattern.test(text)) throw new Error(`mcl-wasm no longer has ${pattern}`);
  return text.replace(pattern, replacement);
}

/** Returns the WebAssembly with only the exports that the declarations in src/mcl.ts name. */
async function trimmed() {
  const [, whole] = /wasmBase64 = '([^']*)'/.exec(await readFile(require.resolve("mcl-wasm/dist/mcl_c.js"), "utf8"));
  const [, declared] = /^interface Exports \{(.*?)^\}/ms.exec(await readFile(new URL("../src/mcl.ts", import.meta.url), "utf8"));
  const [wanted, memory] = [new Set(declared.match(/(?<=^ {2})\w+/gm)), await memoryAfterSetUp()];
  const original = binaryen.readBinary(Buffer.from(whole, "base64"));
  original.setFeatures(binaryen.Features.All); // Only then does the text name each function's type.
  let text = original.emitText();
  text = replace(text, /^ \(export "(\w+)".*\n/gm, (line, name) => (wanted.has(name) ? line : ""));
  text = replace(text, /^ \(start .*\n/m, ""); // It would clear what the set-up has stored.
  text = replace(text, /^ \(elem \S+ \(i32.const 1\) (.*)\)\n/m, (_, names) => tableOf(text, names.split(" "), memory));
  text = replace(text, /(^ \(data .*\n)+/m, () => dataOf(memory));
  const module = binaryen.parseText(text);
  module.setFeatures(binaryen.Features.MutableGlobals | binaryen.Features.SignExt | binaryen.Features.BulkMemory | binaryen.Features.BulkMemoryOpt);
  binaryen.setShrinkLevel(1);
  binaryen.setOneCallerInlineMaxSize(0); // Larger functions compress worse.
  module.optimize();
  if (!module.validate()) throw new Error("the trimmed WebAssembly is not valid");
  return module.emitBinary();
}

export const trimMcl = {
  name: "trim-mcl",
  setup(bundler) {
    bundler.onResolve({ filter: /^\.\/mcl-code\.js$/ }, ({ path }) => ({ path, namespace: "trim-mcl" }));
    // Base64 hides repeats from a server's gzip, so the code is deflated first.
    bundler.onLoad({ filter: /./, namespace: "trim-mcl" }, async () => ({ contents: deflateSync(await trimmed(), { level: 9, memLevel: 5 }), loader: "base64" }));
  },
};
