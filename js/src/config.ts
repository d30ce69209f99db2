// A client.json or reader.json, read by the same rules as the Go client has.

import type { ClientOptions } from "./client.js";
import type { KeptPrefix } from "./history.js";
import { type Kinds, parseOptions } from "./options.js";
import type { AddressKind } from "./reach.js";
import type { WitnessPolicy } from "./rootlog.js";

const CONFIG_VERSION = 1;

/** The content of a reader.json. */
export interface ReaderConfig {
  version?: number;
  registry_key: string;
  seeds: string[];
  /** Unless it is empty, every read goes there, and `seeds` is not used. */
  front?: string;
  allow_addresses?: AddressKind[];
  witnesses?: WitnessPolicy;
  history?: KeptPrefix[];
}

interface Credential {
  ca: string;
  certificate: string;
  key: string;
}

/** The content of a publisher's client.json. */
export interface PublisherConfig extends ReaderConfig, Credential {}

const CONFIG: Kinds<PublisherConfig> = {
  version: "number", registry_key: "bytes", seeds: "strings?", front: "string?", ca: "string", certificate: "string", key: "string", witnesses: "object",
  history: "array?", allow_addresses: "strings?",
};

/** Returns a config's credential, and the options of a client that reads as the config says. */
export function parseConfig(config: ReaderConfig & Partial<Credential>): { reader: ClientOptions } & Partial<Credential> {
  const { version = CONFIG_VERSION, registry_key: registryKey, seeds, front, ca, certificate, key, witnesses, history, allow_addresses: allowAddresses } = parseOptions(config, CONFIG);
  if (version !== CONFIG_VERSION) throw new RangeError(`the config is of version ${version}, and this package reads version ${CONFIG_VERSION}`);
  return { reader: { registryKey, witnesses, history, allowAddresses, ...(front ? { front } : { nodes: seeds }) }, ca, certificate, key };
}
