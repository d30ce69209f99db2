import { generateKeyPairSync } from "node:crypto";

/** Makes an Ed25519 key pair, with the public key as its 32 bytes. */
export function newKeyPair() {
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  // Not as a JWK: Node.js 20 deadlocks if it collects the job that made a key while it exports that key so.
  return { publicKey: publicKey.export({ format: "der", type: "spki" }).subarray(-32), privateKey };
}
