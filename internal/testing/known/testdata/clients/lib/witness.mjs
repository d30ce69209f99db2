// Witnesses that keep to c2sp.org/tlog-witness, except that they check no proof, and real relays.
import { createHash, generateKeyPairSync, sign } from "node:crypto";
import { createServer } from "node:http";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { logOf, sleep, SR, start, until, WORK } from "./lib.mjs";

/** Serves a witness. `delayMs(relay)` gives the times that a request waits before and after it is decided. */
export function witness(name, port, delayMs) {
  const pair = generateKeyPairSync("ed25519");
  const key = Buffer.concat([Buffer.of(4), pair.publicKey.export({ format: "der", type: "spki" }).subarray(-32)]);
  const hash = createHash("sha256").update(`${name}\n`).update(key).digest().subarray(0, 4);
  let known = 0;
  createServer(async (request, response) => {
    const [head, note] = (await text(request).catch(() => "")).split("\n\n");
    if (!note) return;
    const [before, after] = delayMs(Number(request.url.split("/")[1]));
    await sleep(before);
    const fits = Number(head.split(/\s/)[1]) === known;
    if (fits) known = Number(note.split("\n")[1]);
    const [time, size] = [Buffer.alloc(8), known];
    time.writeBigUInt64BE(BigInt(Math.floor(Date.now() / 1000)));
    const signature = sign(null, Buffer.from(`cosignature/v1\ntime ${time.readBigUInt64BE()}\n${note}\n`), pair.privateKey);
    await sleep(after);
    if (fits) response.end(`— ${name} ${Buffer.concat([hash, time, signature]).toString("base64")}\n`);
    else response.writeHead(409, { "Content-Type": "text/x.tlog.size" }).end(`${size}\n`);
  }).listen(port, "127.0.0.1");
  return { key: `${name}+${hash.toString("hex")}+${key.toString("base64")}`, url: `http://127.0.0.1:${port}` };
}

/** Runs a relay, which the witnesses know by its number. */
export async function relay(c, number, port, witnesses) {
  const args = ["witness", "relay", "--key", join(WORK, "relay-key.pem"), "--listen", `127.0.0.1:${port}`, ...witnesses.flatMap((w) => [w.key, `${w.url}/${number}`])];
  const child = start(`relay-${port}`, [SR, "--config", c.configFile, ...args]);
  await until("a relay", () => /^ready/m.test(logOf(`relay-${port}`)));
  return { child, url: `http://127.0.0.1:${port}` };
}
