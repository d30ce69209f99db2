// Code generated from js/page by `npm run page`. DO NOT EDIT.

// page/main.ts
import { Client as Client3, RefusedError as RefusedError3 } from "./shardroot.js";

// page/cluster.ts
import { RefusedError } from "./shardroot.js";
var TIMEOUT_MS = 2e4;
var QUORUM = 2;
var REPLICAS = 3;
var NODE_URL = new URL(".", location.href).href;
async function getJSON(path) {
  const response = await fetch(NODE_URL + path, { signal: AbortSignal.timeout(TIMEOUT_MS) });
  const body = await response.json();
  if (response.ok) return body;
  const { error, message } = body;
  throw new RefusedError(error, message, []);
}
function healthOf({ healthy, led }) {
  if (healthy < QUORUM) return "bad";
  return healthy < REPLICAS || !led ? "warn" : "good";
}
var Cluster = class {
  /** The node refuses with wrong_registry once it serves another registry than the one with this fingerprint. */
  constructor(fingerprint) {
    this.fingerprint = fingerprint;
  }
  fingerprint;
  routes = /* @__PURE__ */ new Map();
  version = 0;
  async snapshot() {
    const status = await getJSON(`v1/status?detail=1&registry=${this.fingerprint}`);
    const map2 = await getJSON(`v1/map?since=${this.version}&registry=${this.fingerprint}`);
    for (const route of map2.routes) this.routes.set(route.shard, route);
    this.version = map2.version;
    const shards = (status.detail ?? []).flatMap((shard) => {
      const route = this.routes.get(shard.shard);
      return route ? [{ ...shard, ...route, health: healthOf(shard) }] : [];
    });
    return { ...status, shards: shards.sort((a, b) => a.lo_hex < b.lo_hex ? -1 : 1) };
  }
};

// page/dom.ts
function byId(id, type) {
  const found = document.getElementById(id);
  if (!(found instanceof type)) throw new Error(`the page has no #${id}`);
  return found;
}
function show(id, ...children) {
  byId(id, HTMLElement).replaceChildren(...children);
}
function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}
async function pause(ms) {
  await new Promise((resolve) => setTimeout(resolve, ms));
  while (document.hidden) {
    await new Promise((resolve) => {
      document.addEventListener("visibilitychange", resolve, { once: true });
    });
  }
}

// page/format.ts
import { fromHex } from "./shardroot.js";
var count = (n) => n.toLocaleString("en");
var shortCount = (n) => n.toLocaleString("en", { notation: "compact" });
var clockTime = (timeMs) => new Date(timeMs).toLocaleTimeString("en-GB");
var messageOf = (error) => error instanceof Error ? error.message : String(error);
var plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;
function size(bytes) {
  const units = ["B", "kB", "MB", "GB", "TB"];
  const power = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  return `${(bytes / 1e3 ** power).toFixed(power && 1)} ${units[power] ?? ""}`;
}
function ago(timeMs) {
  const seconds = Math.max(0, Date.now() - timeMs) / 1e3;
  if (seconds < 120) return `${seconds.toFixed(0)} s ago`;
  return seconds < 7200 ? `${(seconds / 60).toFixed(0)} min ago` : `${(seconds / 3600).toFixed(0)} h ago`;
}
var INVISIBLE = /((?![\t\n ])[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}\u2800\uFFFC])/u;
function textParts(bytes) {
  try {
    return new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes).split(INVISIBLE);
  } catch {
    return void 0;
  }
}
var codePoint = (character) => `U+${(character.codePointAt(0) ?? 0).toString(16).toUpperCase().padStart(4, "0")}`;
function parseCount(text) {
  if (!/^(\d+|\d{1,3}([, ]\d{3})+)$/.test(text)) throw new RangeError(`"${text}" is not an epoch, such as 1003 or 1,003`);
  return Number(text.replace(/\D/g, ""));
}
var parseHex = (text) => fromHex(text.replace(/\s/g, "").toLowerCase().replace(/^0x/, ""));

// page/keeping.ts
import { Client, OldConfigError } from "./shardroot.js";
var Keeping = class {
  constructor(follower) {
    this.follower = follower;
  }
  follower;
  prefixes;
  /** Takes the list in a node's status. */
  update({ history }) {
    return this.prefixes = history.flatMap(({ closed, ...prefix }) => closed ? [] : prefix);
  }
  /** Proves a range. It may meet a version before the page has had the status that lists its prefix. */
  async range(options) {
    return (await this.clientFor()).range(options).catch(async (error) => {
      if (!(error instanceof OldConfigError)) throw error;
      this.update(await getJSON("v1/status"));
      return (await this.clientFor()).range(options);
    });
  }
  /** Returns a client that knows the prefixes, in the page's root log. If a key is given, one must cover it. */
  async clientFor(key) {
    const history = this.prefixes ?? (key ? this.update(await getJSON("v1/status")) : []);
    if (key && !history.some(({ prefix }) => new TextEncoder().encode(prefix).every((byte, i) => byte === key[i]))) {
      const kept = history.map(({ prefix }) => JSON.stringify(prefix)).join(", ");
      throw new Error(kept ? `History is kept only under ${kept}.` : "This registry keeps no history. An operator begins one with shardroot keep-history.");
    }
    return Client.create({ ...this.follower.state, history, nodes: [NODE_URL], allowReferral: () => true, maxRootAgeMs: Infinity });
  }
};

// page/lookup.ts
import { toHex as toHex2 } from "./shardroot.js";

// page/questions.ts
import { toHex } from "./shardroot.js";
var MAX_MARKS = 2e4;
var MAX_ROW_BYTES = 2e3;
var input = (id) => byId(id, HTMLInputElement);
function bytesField(bytes, withSize = true) {
  const parts = textParts(bytes);
  const size2 = plural(bytes.length, "byte");
  if (!parts || parts.length > 2 * MAX_MARKS) return [element("code", "", toHex(bytes)), element("span", "note", `${size2}, in hex`)];
  const marked = element("code", "", ...parts.map((part, i) => i % 2 === 0 ? part : element("mark", "", codePoint(part))));
  return withSize || bytes.length === 0 ? [marked, element("span", "note", size2)] : [marked];
}
var field = (name, ...contents) => [element("dt", "", name), element("dd", name.toLowerCase(), ...contents)];
function table(className, headings, rows) {
  const head = element("thead", "", element("tr", "", ...headings.map((heading) => element("th", "", heading))));
  const body = element("tbody", "", ...rows.map((cells) => element("tr", "", ...cells.map((cell) => element("td", "", ...cell)))));
  return Object.assign(element("div", "rows", element("table", className, head, body)), { hidden: rows.length === 0, tabIndex: 0 });
}
var action = (onclick, ...contents) => Object.assign(element("button", "link", ...contents), { onclick });
var Answers = class {
  constructor(id) {
    this.id = id;
  }
  id;
  running = new AbortController();
  /** The files that the answer offers, which stay in memory until they are revoked. */
  offered = [];
  /** Shows what comes of a question. A slow answer does not replace that of a later one. */
  ask(prove, present) {
    this.running.abort();
    const { signal } = this.running = new AbortController();
    for (const url of this.offered.splice(0)) URL.revokeObjectURL(url);
    show(this.id, element("p", "badge", "Checking"));
    void (async () => {
      try {
        const answer = await prove(signal);
        if (!signal.aborted) show(this.id, ...present(answer));
      } catch (error) {
        if (!signal.aborted) show(this.id, element("p", "badge bad", "Nothing was proven"), element("p", "problem", messageOf(error)));
      }
    })();
  }
  saveLink(text, name, bytes) {
    const href = URL.createObjectURL(new Blob([bytes.slice()], { type: "application/octet-stream" }));
    this.offered.push(href);
    return Object.assign(element("a", "", text), { href, download: name });
  }
  valueCell(value) {
    return value.length > MAX_ROW_BYTES ? [this.saveLink(`Save its ${plural(value.length, "byte")}`, "value", value)] : bytesField(value, false);
  }
  /** Returns the fields that say what backs an answer. */
  basis(answer) {
    const { epoch, root, timeMs } = answer.header;
    return [
      ...field("Epoch", `${count(epoch)}, sealed at ${clockTime(timeMs)}, ${ago(timeMs)} when checked`),
      ...field("Root", element("code", "", toHex(root))),
      ...field("Proof", `${count(answer.proofBytes)} bytes. `, this.saveLink("Save the receipt", `epoch-${epoch}.receipt`, answer.receipt()))
    ];
  }
};
function onSubmit(id, submit) {
  const form = byId(id, HTMLFormElement);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    submit(event.submitter?.id);
  });
  form.querySelectorAll("button").forEach((button) => button.disabled = false);
}

// page/lookup.ts
var [FIRST_VERSIONS, MOST_VERSIONS] = [50, 5e3];
var answers = new Answers("result");
function presentRecord(answer) {
  const value = answer.present ? field("Value", ...bytesField(answer.value), " ", answers.saveLink("Save the value", "value", answer.value)) : [];
  return [
    element("p", "badge good", answer.present ? "Record proven" : "Absence proven"),
    element("dl", "", ...field("Key", ...bytesField(answer.key)), ...value, ...answers.basis(answer))
  ];
}
function rowOf({ epoch, era, value }) {
  const when = era === void 0 ? [count(epoch)] : [count(epoch), element("div", "note", "before a restore")];
  return [when, value ? answers.valueCell(value) : [element("em", "", "deleted")]];
}
function question() {
  const [key, epoch] = [input("key").value, input("at-epoch").value.trim()];
  return { key: input("hex").checked ? parseHex(key) : new TextEncoder().encode(key), epoch: epoch ? parseCount(epoch) : void 0 };
}
function showHistory(keeping2, limit, asked) {
  answers.ask(
    async (signal) => {
      const { key, epoch } = asked ?? question();
      return { key, ...await (await keeping2.clientFor(key)).history(key, { epoch, limit, signal }) };
    },
    (answer) => {
      const { key, versions, complete, header } = answer;
      const more = () => {
        showHistory(keeping2, 10 * limit, { key, epoch: header.epoch });
      };
      const rest = limit < MOST_VERSIONS ? action(more, "Show older versions") : "The command shardroot history proves them all.";
      return [
        element("p", "badge good", `${complete ? "Whole history" : "Newest history"} proven: ${plural(versions.length, "version")}`),
        table("versions", ["Epoch", "Value"], versions.map(rowOf)),
        ...complete ? [] : [element("p", "note", rest)],
        element("dl", "", ...field("Key", ...bytesField(key)), ...answers.basis(answer))
      ];
    }
  );
}
function lookUp(key) {
  const [text = "\n", ...unseen] = textParts(key) ?? [];
  const inHex = input("hex").checked = unseen.length > 0 || text.includes("\n");
  [input("key").value, input("at-epoch").value] = [inHex ? toHex2(key) : text, ""];
  input("key").focus();
  byId("lookup", HTMLFormElement).requestSubmit();
}
function enableLookup(client2, keeping2, onKey) {
  onSubmit("lookup", (button) => {
    if (button === "history") {
      showHistory(keeping2, FIRST_VERSIONS);
      return;
    }
    answers.ask(
      (signal) => client2.get(question().key, { epoch: question().epoch, signal }),
      (answer) => {
        onKey(answer.key);
        return presentRecord(answer);
      }
    );
  });
}

// page/listing.ts
var PAGE_RECORDS = 25;
var answers2 = new Answers("listed");
function list(keeping2, place) {
  answers2.ask(
    async (signal) => {
      const { before, ...range } = place();
      return { before, prefix: range.prefix, ...await keeping2.range({ ...range, limit: PAGE_RECORDS, signal }) };
    },
    (answer) => {
      const { before, prefix, records, next, header } = answer;
      const last = before + records.length;
      const more = () => {
        list(keeping2, () => ({ prefix, start: next, epoch: header.epoch, before: last }));
      };
      const rows = records.map(({ key, value = new Uint8Array() }) => {
        const open = () => {
          lookUp(key);
        };
        return [[action(open, ...bytesField(key, false))], answers2.valueCell(value)];
      });
      return [
        element("p", "badge good", next ? `Records ${count(before + 1)} to ${count(last)} proven` : `${plural(last, "record")} proven to be all`),
        table("records", ["Key", "Value"], rows),
        ...next ? [element("p", "note", action(more, "Show the next"))] : [],
        element("dl", "", ...answers2.basis(answer))
      ];
    }
  );
}
function enableListing(keeping2) {
  onSubmit("listing", () => {
    const { value } = input("prefix");
    list(keeping2, () => ({ prefix: input("prefix-hex").checked ? parseHex(value) : value, before: 0 }));
  });
}

// page/roots.ts
import { ForkError, NoAnswerError, RefusedError as RefusedError2, toHex as toHex3 } from "./shardroot.js";

// page/others.ts
import { Client as Client2 } from "./shardroot.js";
var NODES_ASKED = 16;
var LATE_ROOT_MS = 15e3;
var known;
var newest;
function goesOn(after, { epoch, timeMs }) {
  if (newest?.after !== after) newest = { after, epoch, atMs: timeMs };
  else if (epoch > newest.epoch) newest = { after, epoch, atMs: Date.now() };
  return epoch > after && Date.now() - newest.atMs <= LATE_ROOT_MS;
}
async function otherNodeURLs() {
  const map2 = known ? void 0 : await getJSON("v1/map").catch(() => void 0);
  known ??= map2?.nodes.map(({ url }) => url).filter((url) => `${url}/` !== NODE_URL);
  return known ?? [];
}
async function secondOpinion(registryKey, epoch) {
  const urls = (await otherNodeURLs()).map((url) => ({ url, order: Math.random() })).sort((a, b) => a.order - b.order);
  const opinions = await Promise.all(urls.slice(0, NODES_ASKED).map(async ({ url }) => {
    try {
      const client2 = await Client2.create({ registryKey, nodes: [url], maxRootAgeMs: Infinity, timeoutMs: 3e3 });
      return goesOn(epoch, await client2.root()) ? "later" : "same";
    } catch {
      return "silent";
    }
  }));
  if (opinions.includes("later")) return "later";
  if (!opinions.includes("same")) return "silent";
  return opinions.includes("silent") ? "partial" : "same";
}

// page/roots.ts
var ROOTS_SHOWN = 7;
var POLL_MS = 250;
var RETRY_MS = 2e3;
function row({ epoch, root, timeMs }) {
  const cells = [count(epoch), element("code", "", toHex3(root)), clockTime(timeMs)];
  return element("tr", "", ...cells.map((cell) => element("td", "", cell)));
}
function notSealedYet(error) {
  return error instanceof NoAnswerError && error.failures.every((f) => f.error instanceof RefusedError2 && f.error.code === "future_epoch");
}
var stuck;
var stuckRoot = () => stuck && { ageMs: Date.now() - stuck.atMs, others: stuck.others };
async function followRoots(client2) {
  const problem = byId("roots-problem", HTMLElement);
  let headers = [];
  const showAge = () => {
    if (headers[0]) show("root-age", `sealed ${ago(headers[0].timeMs)}`);
  };
  setInterval(showAge, POLL_MS);
  for (; ; ) {
    try {
      const header = await client2.root({ minEpoch: (headers[0]?.epoch ?? -1) + 1 });
      headers = [header, ...headers].slice(0, ROOTS_SHOWN);
      show("epoch", count(header.epoch));
      show("roots", ...headers.map(row));
      showAge();
      problem.hidden = true;
      stuck = void 0;
      await pause(POLL_MS);
    } catch (error) {
      problem.textContent = messageOf(error);
      problem.hidden = notSealedYet(error);
      const refused = error instanceof NoAnswerError && error.failures.every((f) => f.error instanceof RefusedError2);
      const [newest2] = headers;
      stuck = refused && newest2 ? { atMs: newest2.timeMs, others: await secondOpinion(client2.verifier.registryKey, newest2.epoch) } : void 0;
      if (error instanceof ForkError) return;
      await pause(RETRY_MS);
    }
  }
}

// page/shardmap.ts
import { fromHex as fromHex2, toHex as toHex4 } from "./shardroot.js";
var TARGET_HEIGHT_PX = 300;
var MIN_CELL_PX = 3;
var MAX_CELL_HEIGHT_PX = 76;
var LABEL_PX = 56;
var MAX_BOUND_CHARS = 48;
var MAX_DOWN_SHOWN = 20;
function layout(shards, widthPx) {
  const ideal = Math.max(Math.sqrt(shards * widthPx / TARGET_HEIGHT_PX), 1);
  const columns = 2 ** Math.min(Math.round(Math.log2(ideal)), Math.floor(Math.log2(widthPx / MIN_CELL_PX)));
  const rows = Math.ceil(shards / columns);
  const width = widthPx / columns;
  const height = Math.max(MIN_CELL_PX, Math.floor(Math.min(MAX_CELL_HEIGHT_PX, TARGET_HEIGHT_PX / rows)));
  const gap = width >= LABEL_PX ? 4 : width >= 16 ? 2 : width >= 6 ? 1 : 0;
  return { columns, rows, width, height, gap };
}
function bound(hex, open) {
  if (hex === "") return open;
  const parts = textParts(fromHex2(hex));
  const shown = parts?.length === 1 ? JSON.stringify(parts[0]) : `0x${hex}`;
  return shown.length > MAX_BOUND_CHARS ? `${shown.slice(0, MAX_BOUND_CHARS)}\u2026` : shown;
}
function describe(shard, { nodes }) {
  const name = (id) => {
    const node = nodes.find((n) => n.id === id);
    const remarks = [shard.led && id === shard.primary && "primary", node?.up === false && "down"].filter(Boolean);
    return (node?.name ?? `${id}`) + (remarks.length > 0 ? ` (${remarks.join(", ")})` : "");
  };
  return [
    `Shard ${shard.shard}: ${bound(shard.lo_hex, "the start")} to ${bound(shard.hi_hex, "the end")}`,
    shard.slots_used > 0 ? `${plural(shard.records, "record")}, ${size(shard.bytes)}, ${plural(shard.slots_used, "page")}` : "size not reported",
    `${plural(shard.writes, "write")}, ${plural(shard.reads, "read")}`,
    `${shard.healthy} healthy of ${shard.members.map(name).join(", ")}`,
    ...shard.mirrors?.length ? [`cached on ${shard.mirrors.map(name).join(", ")}`] : []
  ].join("  \xB7  ");
}
var ShardMap = class {
  canvas = byId("map", HTMLCanvasElement);
  snapshot;
  measure = "writes";
  /** A key of the chosen shard, in hex. A key stays meaningful when shards split. */
  chosenHex;
  constructor() {
    const draw = () => {
      this.draw();
    };
    addEventListener("resize", draw);
    matchMedia("(prefers-color-scheme: dark)").addEventListener("change", draw);
    byId("measure", HTMLElement).addEventListener("change", (event) => {
      this.measure = event.target.value;
      draw();
    });
    for (const type of ["pointermove", "pointerdown"]) {
      this.canvas.addEventListener(type, ({ offsetX, offsetY }) => {
        const { columns, width, height } = this.grid;
        this.choose(Math.floor(offsetY / height) * columns + Math.floor(offsetX / width));
      });
    }
    this.canvas.addEventListener("keydown", (event) => {
      const { columns } = this.grid;
      const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columns, ArrowDown: columns }[event.key];
      if (step === void 0) return;
      event.preventDefault();
      this.choose(this.chosen < 0 ? 0 : this.chosen + step);
    });
  }
  update(snapshot) {
    this.snapshot = snapshot;
    for (const health of ["good", "warn", "bad"]) {
      show(`count-${health}`, count(snapshot.shards.filter((shard) => shard.health === health).length));
    }
    const down = snapshot.shards.filter((shard) => shard.health === "bad" || !shard.led);
    const lines = down.slice(0, MAX_DOWN_SHOWN).map((shard) => describe(shard, snapshot));
    if (down.length > MAX_DOWN_SHOWN) lines.push(`and ${count(down.length - MAX_DOWN_SHOWN)} more`);
    show("down-list", ...lines.map((line) => element("li", "", line)));
    byId("down", HTMLElement).hidden = down.length === 0;
    this.draw();
  }
  /** Marks the shard that holds key. */
  pointAt(key) {
    this.chosenHex = toHex4(key);
    this.mark();
  }
  get shards() {
    return this.snapshot?.shards ?? [];
  }
  get grid() {
    return layout(Math.max(1, this.shards.length), this.canvas.clientWidth);
  }
  /** The index of the chosen shard, or -1. Lower-case hex sorts as its bytes do. */
  get chosen() {
    const hex = this.chosenHex;
    return hex === void 0 ? -1 : this.shards.findIndex((s) => s.lo_hex <= hex && (s.hi_hex === "" || hex < s.hi_hex));
  }
  choose(index) {
    const shard = this.shards[index];
    if (!shard || index === this.chosen) return;
    this.chosenHex = shard.lo_hex;
    this.mark();
  }
  draw() {
    const { canvas, snapshot, shards, measure } = this;
    const pen = canvas.getContext("2d");
    if (!snapshot || !pen) return;
    const { columns, rows, width, height, gap } = this.grid;
    canvas.style.height = `${rows * height}px`;
    canvas.width = Math.round(canvas.clientWidth * devicePixelRatio);
    canvas.height = Math.round(rows * height * devicePixelRatio);
    pen.scale(devicePixelRatio, devicePixelRatio);
    const style = getComputedStyle(canvas);
    const [idle, busy, warn, bad, text, card] = ["idle", "busy", "warn", "bad", "text", "card"].map(
      (name) => style.getPropertyValue(`--${name}`)
    );
    const snap = (px) => Math.round(px * devicePixelRatio) / devicePixelRatio;
    const trace = (index) => {
      const [x, y] = [snap(index % columns * width), Math.floor(index / columns) * height];
      pen.beginPath();
      pen.roundRect(x, y, snap((index % columns + 1) * width) - x - gap, height - gap, gap > 1 ? gap * 1.5 : 0);
      return [x, y];
    };
    const fill = (colour, alpha) => {
      [pen.fillStyle, pen.globalAlpha] = [colour, alpha];
      pen.fill();
      pen.globalAlpha = 1;
    };
    const most = shards.reduce((max, shard) => Math.max(max, shard[measure]), 0);
    for (const [index, shard] of shards.entries()) {
      const [x, y] = trace(index);
      const heat = Math.sqrt(shard[measure] / (most || 1));
      fill({ good: idle, warn, bad }[shard.health], 1);
      if (shard.health === "good") fill(busy, heat);
      if (width < LABEL_PX || height < LABEL_PX) continue;
      pen.fillStyle = { good: heat > 0.6 ? card : text, warn: "black", bad: card }[shard.health];
      pen.font = `12px ${style.fontFamily}`;
      const remark = shard.health === "good" ? "" : ` \xB7 ${shard.healthy}/${shard.members.length}`;
      pen.fillText(`${shard.shard}${remark}`, x + 9, y + 19);
      pen.font = `600 17px ${style.fontFamily}`;
      pen.fillText(shard.slots_used > 0 ? shortCount(shard[measure]) : "?", x + 9, y + height - gap - 10);
    }
    show("most", `${count(most)} ${measure}`);
    this.mark();
  }
  /** Outlines and describes the chosen shard. The outline is an element, so moving it repaints no cell. */
  mark() {
    const { snapshot, chosen } = this;
    const shard = this.shards[chosen];
    if (!snapshot || !shard) return;
    const { columns, width, height, gap } = this.grid;
    Object.assign(byId("mark", HTMLElement).style, {
      display: "block",
      left: `${chosen % columns * width}px`,
      top: `${Math.floor(chosen / columns) * height}px`,
      width: `${width - gap}px`,
      height: `${height - gap}px`,
      borderRadius: `${gap * 1.5}px`
    });
    show("shard", describe(shard, snapshot));
  }
};

// page/summary.ts
var MAX_NAMES_SHOWN = 5;
function showVerdict(health, text) {
  byId("verdict", HTMLElement).className = `badge ${health}`;
  show("verdict", text);
}
function showNoSummary(problem, stuck2) {
  if (!stuck2 || stuck2.ageMs <= LATE_ROOT_MS) {
    showVerdict("bad", `No report of the cluster's health: ${problem}`);
    return;
  }
  const late = `This node has had no new root for ${Math.round(stuck2.ageMs / 1e3)} s`;
  const verdicts = {
    later: `${late}, and others have: it is cut off`,
    same: `${late}, nor have the others: sealing has stopped, or the nodes are cut off from the sealers`,
    partial: `${late}, and some nodes do not answer: sealing has stopped, or this site is cut off`,
    silent: `${late}, and no other node answers`
  };
  showVerdict("bad", verdicts[stuck2.others]);
}
function verdictOf({ shards, nodes, sealers, root_age_ms }) {
  const inState = (health) => shards.filter((shard) => shard.health === health).length;
  const down = [...nodes, ...sealers].filter((p) => !p.up).length;
  if (root_age_ms > LATE_ROOT_MS) return ["bad", `Sealing has stopped: no new root for ${Math.round(root_age_ms / 1e3)} s`];
  if (inState("bad")) return ["bad", `${plural(inState("bad"), "shard")} cannot take writes`];
  if (inState("warn")) return ["warn", `${plural(inState("warn"), "shard")} short of a replica or primary`];
  const troubled = nodes.find((p) => p.trouble);
  if (troubled?.trouble) return ["warn", `${troubled.name}: ${troubled.trouble.replace("_", " ")}`];
  return down ? ["warn", `All shards healthy, ${count(down)} down`] : ["good", "All shards healthy"];
}
var upOf = (all) => `${count(all.filter((p) => p.up).length)} / ${count(all.length)}`;
function namesDown(all) {
  const names = all.filter((p) => !p.up).map((p) => p.name);
  const more = names.length > MAX_NAMES_SHOWN ? ` and ${count(names.length - MAX_NAMES_SHOWN)} more` : "";
  return names.length > 0 ? `down: ${names.slice(0, MAX_NAMES_SHOWN).join(", ")}${more}` : "none down";
}
function showSummary(snapshot) {
  const { shards, nodes, sealers } = snapshot;
  const total = (pick) => shards.reduce((sum, shard) => sum + pick(shard), 0);
  showVerdict(...verdictOf(snapshot));
  const uncounted = snapshot.shards_uncounted;
  show("records", uncounted ? "\u2265 " : "", count(snapshot.records));
  show(
    "bytes",
    uncounted ? `${plural(uncounted, "shard")} not counted` : `${size(total((s) => s.bytes))} in ${plural(shards.length, "shard")}`
  );
  show("writes", count(total((s) => s.writes)));
  show("reads", `and ${plural(total((s) => s.reads), "read")}`);
  show("nodes", upOf(nodes));
  show("nodes-down", namesDown(nodes));
  show("sealers", upOf(sealers));
  show("leader", `${snapshot.leader} leads; ${namesDown(sealers)}`);
}

// page/main.ts
var POLL_MS2 = 2e3;
var map = new ShardMap();
async function followCluster(fingerprint, keeping2) {
  const cluster = new Cluster(fingerprint);
  const main = byId("main", HTMLElement);
  const outdate = (problem) => {
    showNoSummary(problem, stuckRoot());
    main.classList.add("outdated");
  };
  for (let pollMs = POLL_MS2; ; ) {
    const overdue = setInterval(outdate, pollMs, "the node is not answering");
    try {
      const snapshot = await cluster.snapshot();
      showSummary(snapshot);
      map.update(snapshot);
      keeping2.update(snapshot);
      main.classList.remove("outdated");
      pollMs = Math.max(POLL_MS2, snapshot.shards.length);
    } catch (error) {
      if (error instanceof RefusedError3 && error.code === "wrong_registry") {
        showVerdict("bad", "This node now serves another registry. Reload the page to see that one");
        main.hidden = true;
        return;
      }
      outdate(messageOf(error));
    } finally {
      clearInterval(overdue);
    }
    await pause(pollMs);
  }
}
async function connect() {
  for (; ; ) {
    try {
      const { registry_key: registryKey } = await getJSON("v1/registry-key");
      return await Client3.create({ registryKey, nodes: [NODE_URL], allowReferral: () => true, maxRootAgeMs: Infinity });
    } catch (error) {
      showVerdict("bad", `The registry key is not loaded: ${messageOf(error)}`);
      await pause(POLL_MS2);
    }
  }
}
var client = await connect();
var keeping = new Keeping(client);
void followCluster(client.verifier.fingerprint, keeping);
show("fingerprint", client.verifier.fingerprint.replace(/.{4}(?=.)/g, "$& "));
enableListing(keeping);
enableLookup(client, keeping, (key) => {
  map.pointAt(key);
});
await followRoots(client);
