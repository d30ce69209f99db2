// Packed proofs of many keys, as a real cluster makes them.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { pathToFileURL } from "node:url";
import { build } from "esbuild";
import { trimMcl } from "../scripts/trim-mcl.js";
import { startCluster } from "./support/cluster.js";
import { PACKAGE, scratchFolder } from "./support/files.js";

const outfile = join(scratchFolder(), "parts.mjs");
const contents = ["index", "encoding", "http", "many", "packed", "parallel", "steps"].map((name) => `export * from "./src/${name}.ts";`).join("");
await build({ stdin: { contents, resolveDir: PACKAGE }, outfile, bundle: true, format: "esm", plugins: [trimMcl] });
const { afterHead, atOnce, Client, keysOf, list, readParts, staggered, unpack, VerificationError, withLength } = await import(pathToFileURL(outfile));

let draws = 0;
const draw = () => createHash("sha512").update(`${draws++}`).digest();
const below = (n) => draw().readUInt32BE() % n;
const RECORDS = Array.from({ length: 2000 }, (_, n) => ({ key: `${"0Aaz"[n % 4]}/${n}`, value: n % 100 ? `sha512-${draw().toString("base64")}` : "" }));
/** A fifth are absent, and a few of those lie in shards that have no record. */
const someKey = () => Buffer.from(below(5) ? RECORDS[below(RECORDS.length)].key : `${"0Aaz!~"[below(6)]}/${below(2000)}x`);

let cluster, client, header;
before(async () => {
  cluster = await startCluster("--nodes", "4", "--sealers", "1", "--page-records", "32");
  const epoch = await cluster.load(RECORDS);
  for (const url of cluster.urls) await (client = await Client.create({ registryKey: cluster.registryKey, nodes: [url] })).root({ minEpoch: epoch });
  header = await client.root({ epoch });
});
after(() => cluster.stop());

async function ask(keys, query) {
  const body = Buffer.concat([Uint8Array.of(1), list(keys.map(withLength))]);
  const reply = await fetch(`${cluster.urls[0]}/v1/keys?shared=1&epoch=${header.epoch}${query}`, { method: "POST", body });
  return { sent: Number(reply.headers.get("content-length")), parts: readParts(afterHead(new Uint8Array(await reply.arrayBuffer())), keys.length) };
}

const unpacked = (keys, part) => ({ ...part, proof: atOnce(unpack(client.verifier.scheme, keysOf(part, keys), part.proof)) });
const check = (keys, parts) => client.verifier.checkMany(header.root, keys, parts);

test("a packed proof shows what the plain ones do, in any order and with repeats", async () => {
  for (const length of [1, 2, 3, 50, 400, 1024]) {
    const keys = Array.from({ length }, someKey);
    const [plain, packed] = [await ask(keys, ""), await ask(keys, "&packed=1")];
    assert.deepEqual(packed.parts.map(({ proof }) => proof[0]), [0x19]);
    assert.deepEqual(check(keys, packed.parts.map((part) => unpacked(keys, part))), check(keys, plain.parts));
    if (length >= 400) assert.ok(packed.sent < 0.65 * plain.sent, `${length} keys took ${packed.sent} bytes, and ${plain.sent} unpacked`);
  }
});

test("no change to a packed proof gives another answer, or an error of another kind", async () => {
  const keys = [...["a/10", "a/1002", "a/1006", "a/10", "a/1003x", "0/100", "!", "~"].map((key) => Buffer.from(key)), someKey()];
  const [part] = (await ask(keys, "&packed=1")).parts;
  const [want, { proof }] = [check(keys, [unpacked(keys, part)]), part];
  const changes = [
    (at) => proof.with(at, proof[at] ^ (1 << below(8))),
    (at) => proof.with(at, below(256)),
    (at) => proof.subarray(0, at),
    (at) => Buffer.concat([proof.subarray(0, at), draw().subarray(0, below(3)), proof.subarray(at + below(3))]),
  ];
  let rejected = 0;
  for (let round = 0; round < 2000; round++) {
    // The fields come first, and steer the parser.
    const changed = changes[round % changes.length](below(round % 3 ? 150 : proof.length));
    try {
      assert.deepEqual(check(keys, [unpacked(keys, { ...part, proof: changed })]), want);
    } catch (error) {
      if (!(error instanceof VerificationError)) throw error;
      rejected++;
    }
  }
  assert.ok(rejected > 1700, `${rejected} were rejected`);
  assert.throws(() => unpacked(keys, { ...part, proof: Buffer.concat([proof, Buffer.of(0)]) }), /left over/);
});

test("a long list starts with unequal requests, and its receipt has ordinary proofs", async () => {
  assert.deepEqual([512, 1500].map((n) => staggered(Array(n).fill(0), 128).map(({ length }) => length)), [[512], [32, 64, 96, 1308]]);
  const records = RECORDS.slice(0, 700);
  const { answers, receipt } = await client.getMany(records.map(({ key }) => key), { epoch: header.epoch });
  assert.deepEqual(answers.map(({ value }) => Buffer.from(value).toString()), records.map(({ value }) => value));
  assert.deepEqual(client.verifier.checkReceipt(receipt()).answers, answers);
});
