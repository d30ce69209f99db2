// Calls the C interface of the pairing library, mcl. Its own JavaScript would bring all its code along.

import code from "./mcl-code.js";

/** The library's memory starts with so many pages of 64 KiB. */
const PAGES = 32;
/** Room for the arguments and the result of one call. */
const SCRATCH_BYTES = 1 << 16;

type Op = (result: number, ...operands: number[]) => number;

/** The build keeps only what these need. A number is an address, unless it counts something. */
interface Exports {
  malloc: (bytes: number) => number;
  free: (address: number) => void;
  mclBnFp_add: Op;
  mclBnFp_sub: Op;
  mclBnFp_mul: Op;
  mclBnFp_inv: Op;
  mclBnFp_squareRoot: Op;
  mclBnFr_mul: Op;
  mclBnG1_add: Op;
  mclBnG1_mulVec: Op;
  mclBnG2_isValid: Op;
  mclBnG2_isValidOrder: Op;
  mclBn_getUint64NumToPrecompute: () => number;
  mclBn_precomputeG2: Op;
  mclBn_precomputedMillerLoop: Op;
  mclBn_precomputedMillerLoop2: Op;
  mclBn_finalExp: Op;
  mclBnGT_mul: Op;
  mclBnGT_isOne: Op;
}

/** A value of the library, as the words of its C struct. */
export type Value = Int32Array;

/** It is set once `load` has resolved. */
export let mcl: Exports;
let memory: WebAssembly.Memory;
let [heap, scratch, used] = [new Int32Array(), 0, 0];

/** Compiles the WebAssembly. */
export async function load(): Promise<void> {
  const text = atob(code);
  const deflated = new Uint8Array(text.length);
  for (let i = 0; i < text.length; i++) deflated[i] = text.charCodeAt(i);
  const wasm = await new Response(new Blob([deflated]).stream().pipeThrough(new DecompressionStream("deflate"))).arrayBuffer();
  memory = new WebAssembly.Memory({ initial: PAGES });
  mcl = (await WebAssembly.instantiate(wasm, { env: { memory } })).instance.exports as unknown as Exports;
  scratch = mcl.malloc(SCRATCH_BYTES) >> 2;
}

/** A view of the memory is empty once that has grown. */
const words = () => (heap.length > 0 ? heap : (heap = new Int32Array(memory.buffer)));

/** Puts a value after the other arguments of the next call, and returns its address. */
export function pass(value: Value): number {
  const at = scratch + used;
  if ((used += value.length) > SCRATCH_BYTES >> 2) throw new RangeError("too many arguments for the pairing library");
  words().set(value, at);
  return at << 2;
}

/** Makes a call whose arguments have been passed, and returns what it does. */
export function call(op: Op, first: number, b = 0): number {
  used = 0;
  return op(first, b);
}

/** What the last call of `compute` returned. Most functions return nothing. */
export let status = 0;

/** Makes a call whose other arguments have been passed, and returns its result, which has so many words. */
export function compute(length: number, op: Op, a: number, b = 0, c = 0, d = 0): Value {
  const [at, result] = [scratch + used, new Int32Array(length)];
  if (used + length > SCRATCH_BYTES >> 2) throw new RangeError("too many arguments for the pairing library");
  used = 0;
  status = op(at << 2, a, b, c, d);
  const all = words();
  for (let i = 0; i < length; i++) result[i] = all[at + i] as number;
  return result;
}
