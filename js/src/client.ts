import { base64 } from "@scure/base";
import type { Header, KeyAnswer, Loss, RangeAnswer, RangeQuestion } from "./answers.js";
import { type BytesOrText, EMPTY, greatest, leastBound, MAX_KEY_BYTES, toBytes, toHex } from "./bytes.js";
import { parseConfig, type ReaderConfig } from "./config.js";
import { decodeG1 } from "./curve.js";
import { LostEpochError, must, RefusedError } from "./errors.js";
import { Follower, type TrustedRoot } from "./follower.js";
import {
  checkEpoch, faultOfKept, hiddenBy, type Kept, keptAt, type KeptPrefix, type Version, versionAsOf, versionOf, versionsSince,
} from "./history.js";
import type { Connection, Path, Query } from "./http.js";
import { ManyRead } from "./manyread.js";
import { type NodeOptions, Nodes } from "./nodes.js";
import { type Kinds, parseOptions } from "./options.js";
import { choked, CUTS } from "./parallel.js";
import { faultOf, RangeScan } from "./range.js";
import { encodeReceipt, type Evidence } from "./receipt.js";
import { Relays } from "./relays.js";
import type { WitnessPolicy } from "./rootlog.js";
import { Singles } from "./singles.js";
import { inSlices } from "./steps.js";
import { Surveyor, type When } from "./survey.js";
import { Together } from "./together.js";
import { Unlisted } from "./unlisted.js";
import { Verifier } from "./verifier.js";
import { Watcher, type WatchSource } from "./watch.js";
import { commonPrefix, prefixEnd, spansOfNames } from "./watched.js";
import { decodeWatchState } from "./watchstate.js";

const DEFAULT_MAX_ROOT_AGE_MS = 5 * 60_000;
const DEFAULT_RANGE_RECORDS = 1000;
/** Records to ask for in one request, so that checking a segment does not freeze a page. */
const SEGMENT_RECORDS = 1000;

/** What a client has learnt. It is plain JSON: store it, and pass it to the next `Client.create`. */
export interface ClientState {
  /** Base64, with every change of sealers seen so far. */
  registryKey: string;
  /** Base64: the signed root with the longest log seen so far. */
  signedRoot?: string;
}

/** How to reach a registry, and what to require of it. */
export interface ClientOptions extends NodeOptions {
  /** The one thing that is trusted: bytes, or the base64 of a client config's `registry_key`. */
  registryKey: Uint8Array | string;
  /** Any older signed root, as bytes or base64. Only logs that extend its log are accepted. */
  signedRoot?: Uint8Array | string;
  /** How far a root's date may be from this device's clock, either way, for it to count as the latest. The default is 5 minutes. */
  maxRootAgeMs?: number;
  witnesses?: WitnessPolicy;
  /** The `history` of a client config: the prefixes whose history is kept. It is trusted, as the registry key is. */
  history?: readonly KeptPrefix[];
  /** It is told when the registry has been restored from a backup that lacked an epoch which this client had returned, or had been given as `signedRoot` or in a watch's state. */
  onLoss?: (loss: Loss) => void;
}

/** Which epoch to read. With neither epoch given it is the latest, and never older than one already seen. */
export interface ReadOptions {
  /** Exactly this epoch, however old it is. */
  epoch?: number;
  /** The latest epoch, which must be at least this. A node waits a few seconds for the next one. */
  minEpoch?: number;
  signal?: AbortSignal;
}

/** A range: the keys in [start, end) that start with `prefix`. Any of the three may be left out. */
export interface RangeOptions extends ReadOptions {
  prefix?: BytesOrText;
  start?: BytesOrText;
  end?: BytesOrText;
  /** The most records to return; 0 for all of them. The default is 1,000. */
  limit?: number;
  keysOnly?: boolean;
  /** Start at the greatest key, so that the limit keeps the last records. */
  descending?: boolean;
}

/** Which of a key's versions to prove. */
export interface HistoryOptions extends ReadOptions {
  /** Only those of this epoch and later ones. */
  since?: number;
  /** The most to return; 0 for all of them. The default is 1,000. */
  limit?: number;
}

/** How to watch. */
export interface ResumeOptions {
  /** Changes come with their value's hash alone. */
  keysOnly?: boolean;
  /** Reject with a HistoryError unless each change under a kept prefix brings exactly one version, and no other appears, changes or goes. */
  checkHistory?: boolean;
  signal?: AbortSignal;
}

/** What to watch, and from which epoch. */
export interface WatchOptions extends ReadOptions, ResumeOptions {
  /** With none of these three, all keys are watched. */
  prefix?: BytesOrText;
  /** More to follow, in any order. Up to 256 names of a page each take one request an epoch. */
  prefixes?: readonly BytesOrText[];
  keys?: readonly BytesOrText[];
}

const CLIENT_OPTIONS: Kinds<ClientOptions> = {
  registryKey: "bytes", signedRoot: "bytes?", maxRootAgeMs: "number", witnesses: "object", history: "array?",
  nodes: "strings?", front: "string?", allowAddresses: "strings?", allowReferral: "function", timeoutMs: "number", onBadAnswer: "function?", onLoss: "function?",
};
const READ_OPTIONS: Kinds<ReadOptions> = { epoch: "number", minEpoch: "number", signal: "signal?" };
const RESUME_OPTIONS: Kinds<ResumeOptions> = { keysOnly: "boolean?", checkHistory: "boolean?", signal: "signal?" };
const WATCH_OPTIONS: Kinds<WatchOptions> = { ...READ_OPTIONS, ...RESUME_OPTIONS, prefix: "bytes?", prefixes: "array?", keys: "array?" };
const RANGE_OPTIONS: Kinds<RangeOptions> = { ...READ_OPTIONS, prefix: "bytes?", start: "bytes?", end: "bytes?", limit: "number", keysOnly: "boolean?", descending: "boolean?" };

/** What backs an answer. */
export interface Proven {
  header: Header;
  proofBytes: number;
  /** Encodes the claim for `Verifier.checkReceipt` and `shardroot verify`. */
  receipt(): Uint8Array;
}

/** Calls share their requests only if they accept the same epochs. */
const nameOf = (when: When) => `${when.epoch} ${when.min_epoch}`;

/** A refusal of the root must not hide the answer's own, which may name other nodes. */
function unlessRefused(error: unknown): undefined {
  if (!(error instanceof RefusedError)) throw error;
}

function optionsOf(given: ClientOptions | ReaderConfig): ClientOptions {
  if (!("registry_key" in Object(given))) return given as ClientOptions;
  const members = Object.entries(given).filter(([, value]) => value !== undefined);
  const isOption = ([name]: [string, unknown]) => name !== "front" && Object.hasOwn(CLIENT_OPTIONS, name);
  const config = Object.fromEntries(members.filter((member) => !isOption(member))) as ReaderConfig;
  return { ...parseConfig(config).reader, ...Object.fromEntries(members.filter(isOption)) };
}

function keyOf(key: BytesOrText): Uint8Array {
  const bytes = toBytes(key);
  if (bytes.length < 1 || bytes.length > MAX_KEY_BYTES) throw new RangeError("a key is 1 to 1,024 bytes");
  return bytes;
}

function questionOf({ prefix, start, end, limit = DEFAULT_RANGE_RECORDS, keysOnly = false, descending = false }: RangeOptions): RangeQuestion {
  const [within, lo, hi] = [toBytes(prefix ?? EMPTY), toBytes(start ?? EMPTY), toBytes(end ?? EMPTY)];
  const question = { start: greatest(lo, within), end: leastBound(hi, prefixEnd(within)), limit, keysOnly, descending };
  const fault = limit > Number.MAX_SAFE_INTEGER ? "use a limit of 0 for all the records" : faultOf(question);
  if (fault !== undefined) throw new RangeError(fault);
  return question;
}

/** Returns options that also require the root to be of an epoch, or of a later one. */
function notBefore(from: number, { epoch, minEpoch, signal }: ReadOptions): ReadOptions {
  if (epoch === undefined) return { minEpoch: Math.max(from, checkEpoch(minEpoch ?? 0)), signal };
  if (checkEpoch(epoch) < from) throw new RangeError(`the root of epoch ${epoch} cannot prove these versions; that takes epoch ${from} or a later one`);
  return { epoch, minEpoch, signal };
}

/** Returns how many records to ask a node for, which counts the versions that a question hides. */
const recordsFor = ({ limit, hideVersions }: RangeQuestion) => (hideVersions && limit ? 4 * limit + 64 : limit);

/** Copies a header, so that a caller cannot change the roots that the client trusts. */
function headerOf({ header }: TrustedRoot): Header {
  return { ...header, root: header.root.slice() };
}

function proven(root: TrustedRoot, evidence: Evidence): Proven {
  const proofs = "keys" in evidence ? evidence.parts.map((part) => part.proof) : evidence.proofs;
  return {
    header: headerOf(root),
    proofBytes: proofs.reduce((total, proof) => total + proof.length, 0),
    receipt: () => encodeReceipt({ signedRoot: root.signedRoot, ...evidence }),
  };
}

/**
 * Reads a registry through nodes that it does not trust. Every answer is
 * verified; if a node fails or lies, another is asked. A call rejects with a
 * NoAnswerError when none is left.
 */
export class Client {
  /** @internal */
  readonly nodes: Nodes;
  /** @internal */
  readonly log: Follower;
  private readonly surveyor: Surveyor;
  private readonly singles: Singles;
  private readonly unlisted: Unlisted;
  private readonly roots = new Together<undefined, TrustedRoot>();

  private constructor(
    nodes: Nodes,
    log: Follower,
    private readonly maxRootAgeMs: number,
  ) {
    this.nodes = nodes;
    this.log = log;
    this.singles = new Singles(nodes, log.verifier.scheme);
    this.unlisted = new Unlisted(nodes, log.verifier.kept);
    this.surveyor = new Surveyor(nodes, log, this.checkEpoch.bind(this));
  }

  /** Takes options, or a parsed reader.json with any options beside its members. It sends no request. */
  static async create(given: ClientOptions | (ReaderConfig & Partial<ClientOptions>)): Promise<Client> {
    const options = parseOptions(optionsOf(given), CLIENT_OPTIONS);
    const { registryKey, signedRoot, witnesses, history, maxRootAgeMs = DEFAULT_MAX_ROOT_AGE_MS } = options;
    if (!(maxRootAgeMs > 0)) throw new RangeError("maxRootAgeMs must be above 0");
    const verifier = await Verifier.create(registryKey, witnesses, history);
    const nodes = new Nodes(options, verifier.fingerprint);
    const known = typeof signedRoot === "string" ? base64.decode(signedRoot) : signedRoot && toBytes(signedRoot);
    const relays = verifier.witnesses.need > 0 ? new Relays(verifier.witnesses) : undefined;
    return new Client(nodes, new Follower(verifier, known, relays, nodes, options.onLoss), maxRootAgeMs);
  }

  /** The verifier, with every change of sealers seen so far. */
  get verifier(): Verifier {
    return this.log.verifier;
  }

  /** What to store, so that a later client refuses a rewritten log and retired sealers. */
  get state(): ClientState {
    const { verifier, head } = this.log;
    const registryKey = base64.encode(verifier.registryKey);
    return head ? { registryKey, signedRoot: base64.encode(head.signedRoot) } : { registryKey };
  }

  /** Fetches and checks a signed root. */
  async root(options: ReadOptions = {}): Promise<Header> {
    options = parseOptions(options, READ_OPTIONS);
    if (this.namesAtFront(options)) await this.log.lookForHandover();
    const root = await this.fetchRoot(this.when(options), options.signal);
    this.log.give(root.header.epoch);
    return headerOf(root);
  }

  /** Proves a key's record, or its absence. Calls that are made together share requests and checks. */
  async get(key: BytesOrText, options: ReadOptions = {}): Promise<KeyAnswer & Proven> {
    options = parseOptions(options, READ_OPTIONS);
    if (this.namesAtFront(options)) await this.log.lookForHandover();
    const bytes = keyOf(key);
    const when = this.when(options);
    const single = await this.singles.read(nameOf(when), bytes, options.signal, (signal) => this.fetchRoot(when, signal));
    if (single) return this.builtOn(options, { ...single.answer, ...proven(single.root, { question: bytes, proofs: [single.proof] }) });
    return this.builtOn(options, await this.nodes.ask(options.signal, async (node) => {
      const { root, proof } = await this.fetchProof(node, "key", { key_hex: toHex(bytes) }, when);
      return { ...(await inSlices(this.verifier.keySteps(root.header.root, bytes, proof), node.signal)), ...proven(root, { question: bytes, proofs: [proof] }) };
    }));
  }

  /** Proves the record or the absence of each of keys, at one epoch. It proves all of them or fails. */
  async getMany(keys: readonly BytesOrText[], options: ReadOptions = {}): Promise<{ answers: KeyAnswer[] } & Proven> {
    options = parseOptions(options, READ_OPTIONS);
    if (this.namesAtFront(options)) await this.log.lookForHandover();
    if (!Array.isArray(keys) || keys.length === 0) throw new RangeError("give an array of at least one key");
    const bytes = Array.from(keys, keyOf);
    const root = await this.trustedRoot(options);
    const { answers, parts } = await new ManyRead(this.nodes, this.verifier.scheme, root.header, bytes, options.signal).run();
    return this.builtOn(options, { answers, ...proven(root, { keys: bytes, parts }) });
  }

  /** Proves all the records of a range, up to a limit, at one epoch. To go on, ask again with `start: next`, or `end: next` if descending, at `header.epoch`. */
  async range(options: RangeOptions = {}, /** @internal */ manner?: "with unlisted versions"): Promise<RangeAnswer & Proven> {
    options = parseOptions(options, RANGE_OPTIONS);
    if (this.namesAtFront(options)) await this.log.lookForHandover();
    const question = questionOf(options);
    const hidden = hiddenBy(this.verifier.kept, question, options.epoch);
    if (hidden.length > 0) question.hideVersions = hidden.map(({ prefix }) => prefix.slice());
    const answer = await this.prove(question, notBefore(Math.max(0, ...hidden.map(({ from }) => from)), options));
    if (manner !== "with unlisted versions") await this.unlisted.refuse(answer.records, answer.header.epoch, options.signal);
    return this.builtOn(options, answer);
  }

  /** Proves the versions of a key under a kept prefix, newest first. One root proves them, however old they are. */
  async history(key: BytesOrText, options: HistoryOptions = {}): Promise<{ versions: Version[]; complete: boolean } & Proven> {
    const { since = 0, limit, ...when } = parseOptions(options, { ...READ_OPTIONS, since: "number", limit: "number" });
    const bytes = keyOf(key);
    const kept = this.keptPrefixOf(bytes);
    if (this.namesAtFront(when)) await this.log.lookForHandover();
    const question = questionOf(versionsSince(kept, bytes, checkEpoch(since), limit ?? DEFAULT_RANGE_RECORDS));
    const { records, complete, header, proofBytes, ...answer } = await this.prove(question, notBefore(Math.max(kept.from, since), when));
    this.checkStayed(header, kept.from, since, when.minEpoch ?? 0);
    return { versions: records.map((record) => versionOf(kept, record)), complete, header, proofBytes, receipt: () => answer.receipt() };
  }

  /**
   * Proves what a key under a kept prefix was at an epoch. One that had never existed is deleted in epoch 0. An epoch
   * from before the history began is read as `get` reads it, if it is still provable, and also gives epoch 0.
   */
  async getAsOf(key: BytesOrText, epoch: number, options: { signal?: AbortSignal } = {}): Promise<Version> {
    const { signal } = parseOptions(options, { signal: "signal?" });
    const bytes = keyOf(key);
    const kept = this.keptPrefixOf(bytes);
    if (checkEpoch(epoch) < kept.from) {
      const { value } = await this.get(bytes, { epoch, signal });
      return value ? { epoch: 0, deleted: false, value } : { epoch: 0, deleted: true };
    }
    const { records: [record], header } = await this.prove(versionAsOf(kept, bytes, epoch), { minEpoch: epoch, signal });
    this.checkStayed(header, kept.from, epoch);
    return record ? versionOf(kept, record) : { epoch: 0, deleted: true };
  }

  /** Returns an answer, unless a hand-over has undone the epoch whose writes the caller counts on. */
  private builtOn<T extends { header: Header }>({ minEpoch = 0 }: ReadOptions, answer: T): T {
    this.checkStayed(answer.header, minEpoch);
    return answer;
  }

  /** Every answer passes here. It throws unless some epochs have led to its root's, whose versions say nothing of one that a hand-over has undone. */
  private checkStayed({ epoch }: Header, ...past: number[]): void {
    for (const earlier of past) if (!this.verifier.precedes(earlier, epoch)) throw new LostEpochError(earlier);
    this.log.give(epoch);
  }

  private async prove(question: RangeQuestion, options: ReadOptions): Promise<RangeAnswer & Proven> {
    const { scan, root, segments } = await this.scan(question, options);
    return { ...scan.answer, ...proven(root, { question, proofs: segments }) };
  }

  /**
   * Proves the keys and value hashes that the options name, and returns a Watcher that follows them from
   * that epoch. It holds them in memory. `range` gives the records themselves at the same epoch.
   */
  async watch(options: WatchOptions = {}): Promise<Watcher> {
    const { checkHistory, keysOnly, prefix, prefixes, keys, ...when } = parseOptions(options, WATCH_OPTIONS);
    const starts = [...(prefixes ?? []), ...(prefix !== undefined || !(prefixes ?? keys) ? [prefix ?? EMPTY] : [])].map((one) => questionOf({ prefix: toBytes(one) }).start);
    const exact = Array.from(keys ?? [], keyOf);
    if (starts.length + exact.length === 0) throw new RangeError("give at least one key or prefix");
    const [spans, root] = [spansOfNames(starts, exact, this.verifier.kept), await this.trustedRoot(when)];
    const watcher = await Watcher.start(this.watchSource(), commonPrefix([...starts, ...exact]), spans, { keysOnly, checkHistory }, root, when.signal);
    this.log.give(root.header.epoch);
    return watcher;
  }

  /**
   * Returns a Watcher that goes on from what `Watcher.save` returned, however old that is, in a root log that has
   * only grown since. The state's records are believed, so keep it where nobody else can write. If the config
   * has come to list the history of some watched keys, the first step and all later ones bring their versions.
   */
  async resumeWatch(state: Uint8Array, options: ResumeOptions = {}): Promise<Watcher> {
    const { signal, ...how } = parseOptions(options, RESUME_OPTIONS);
    const { prefix, signedRoot, pages } = decodeWatchState(state);
    await this.verifier.sealedRootAsync(signedRoot); // Otherwise the nodes would be blamed for it.
    const root = await this.nodes.ask(signal, (node) => this.log.link(node, signedRoot));
    this.log.give(root.header.epoch);
    return new Watcher(this.watchSource(), prefix, how, root, pages);
  }

  private watchSource(): WatchSource {
    return {
      nodes: this.nodes,
      verifier: this.verifier,
      newestVerifier: () => this.verifier,
      unlisted: this.unlisted,
      give: this.log.give.bind(this.log),
      held: () => (this.log.head?.checkpoint.size ?? 0) - 1,
      root: (when) => this.trustedRoot(when),
      scan: ({ lo, hi }, what, epoch, signal, most) => this.scan({ start: lo, end: hi, ...what }, { epoch, signal }, most),
      survey: (spans, when, keysOnly) => this.surveyor.survey(spans, this.when(when), keysOnly, when.signal),
      getMany: async (keys, header, signal) => (await new ManyRead(this.nodes, this.verifier.scheme, header, keys, signal).run()).answers,
    };
  }

  private keptPrefixOf(key: Uint8Array): Kept {
    const [kept, fault] = [keptAt(this.verifier.kept, key), faultOfKept(key)];
    if (!kept) throw new RangeError("the key's history is not kept: the client's option history, from its config, lists no prefix of it");
    if (fault) throw new RangeError(fault);
    return kept;
  }

  /** Asks for up to `most` records at a time, and for fewer on a slow link. It returns the number at which it ended. */
  private async scan(question: RangeQuestion, options: ReadOptions, most = SEGMENT_RECORDS) {
    const scan = new RangeScan(this.verifier.scheme, question);
    const segments: Uint8Array[] = [];
    const addSegment = (rest: RangeQuestion, when: When): Promise<TrustedRoot> =>
      this.nodes.ask(options.signal, async (node) => {
        const query = {
          start_hex: toHex(rest.start),
          end_hex: toHex(rest.end),
          limit: Math.min(recordsFor(rest) || most, most),
          descending: rest.descending ? 1 : undefined,
          keys_only: rest.keysOnly ? 1 : undefined,
        };
        const { root, proof } = await this.fetchProof(node, "range", query, when);
        await inSlices(scan.add(decodeG1(root.header.root), proof), node.signal);
        segments.push(proof);
        return root;
      }).catch((error: unknown) => {
        const asked = Math.min(recordsFor(rest) || most, most);
        if (!choked(error) || asked === 1) throw error;
        most = Math.ceil(asked / CUTS);
        return addSegment(rest, when);
      });
    const root = await addSegment(question, this.when(options));
    for (let rest = scan.rest; rest; rest = scan.rest) await addSegment(rest, { epoch: root.header.epoch });
    return { scan, root, segments, most };
  }

  /** Calls that are made together share the request. */
  private trustedRoot(options: ReadOptions): Promise<TrustedRoot> {
    const when = this.when(options);
    return this.roots.join(nameOf(when), undefined, options.signal, async (calls, signal) => Array<TrustedRoot>(calls.length).fill(await this.fetchRoot(when, signal)));
  }

  private fetchRoot(when: When, signal?: AbortSignal): Promise<TrustedRoot> {
    return this.nodes.ask(signal, async (node) => {
      if (when.epoch !== undefined) return this.log.rootAt(node, when.epoch);
      const root = await this.log.fetch(node, when);
      this.checkEpoch(root.header, when);
      return root;
    });
  }

  private namesAtFront({ epoch }: ReadOptions): boolean {
    return epoch !== undefined && this.nodes.behindFront;
  }

  private when({ epoch, minEpoch }: ReadOptions): When {
    if (epoch !== undefined && minEpoch !== undefined) throw new RangeError("give epoch or minEpoch, not both");
    const named = checkEpoch(epoch ?? minEpoch ?? 0);
    if (epoch !== undefined && this.verifier.isLost(epoch)) throw new LostEpochError(epoch);
    if (epoch !== undefined) return { epoch };
    return { min_epoch: Math.max(named, this.log.floor) };
  }

  /** Fetches a proof, unchecked, and the checked root of the epoch that it is said to be from. */
  private async fetchProof(node: Connection, path: Path, query: Query, when: When) {
    // A node sends a newer root than `have` with its answer. A first one is asked for beside it.
    const { have } = this.log;
    const [reply, first] = await Promise.all([
      node.get(path, { ...query, ...when, have: when.epoch === undefined ? have : undefined, local: 1 }),
      have === undefined ? node.get("root", { ...when, local: 1 }).catch(unlessRefused) : undefined,
    ]);
    const [proof, epoch, sent] = [reply.base64("proof"), reply.integer("epoch"), first ?? reply];
    const root = await this.log.rootAt(node, epoch, sent.has("signed_root") && sent.integer("epoch") === epoch ? { reply: sent, have } : undefined);
    this.checkEpoch(root.header, when);
    return { root, proof };
  }

  private checkEpoch(header: Header, when: When): void {
    if (when.epoch === undefined) this.log.checkLatest(header, when.min_epoch, this.maxRootAgeMs);
    else must(header.epoch === when.epoch, `asked for epoch ${when.epoch}, and got ${header.epoch}`);
  }
}
