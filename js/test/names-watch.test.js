// Following many names, and catching up, on a real cluster. testdata/faults/README.md explains the cases that the Go client also runs.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { after, before, describe, test } from "node:test";
import { Client, NoAnswerError } from "shardroot";
import { startCluster } from "./support/cluster.js";
import { REPOSITORY } from "./support/files.js";
import { bytes, list, varint, withLength } from "./support/outcomes.js";
import { serve } from "./support/server.js";

const text = (data) => new TextDecoder().decode(data);
const STATUS = { outside_window: 410, not_found: 404, overloaded: 503 };
const described = ({ changes, versions }) => [...changes.map((c) => `${text(c.key)}=${text(c.value)}`), ...versions.map((v) => `${text(v.key)}:${text(v.value)}`)].join(" ");

let cluster, left, changed;
const put = async (key, value, to = cluster) => (await to.command(["put", key, value])).epoch;
const connect = (options, { registryKey, config } = cluster) => Client.create({ registryKey, history: config.history, ...options });

async function startKeeping(...flags) {
  const started = await startCluster(...flags);
  await started.command(["keep-history", "k/"]);
  return { ...started, config: JSON.parse(readFileSync(join(started.folder, "dev", "client.json"), "utf8")) };
}

before(async () => {
  cluster = await startKeeping("--nodes", "4");
  await put("k/a", "first");
  left = await put("w/a", "first");
  for (const [key, value] of [["k/a", "evil"], ["k/a", "first"], ["w/a", "passing"]]) await put(key, value);
  changed = await put("w/a", "genuine");
  const minEpoch = await put("w/other", "");
  for (const url of cluster.urls) await (await connect({ nodes: [url] })).root({ minEpoch });
});
after(() => cluster.stop());

function parseSurvey(body) {
  let at = 1;
  const number = () => {
    for (let [value, scale] = [0, 1]; ; scale *= 128) {
      value += (body[at] & 127) * scale;
      if (body[at++] < 128) return value;
    }
  };
  const fixed = (length) => body.subarray(at, (at += length));
  const many = (read) => Array.from({ length: number() }, read);
  const [, , signedRoot] = [number(), number(), fixed(number()), many(() => fixed(32))];
  const head = body.subarray(0, at);
  const parts = many(() => ({ index: many(number)[0], proof: fixed(number()) })).sort((a, b) => a.index - b.index);
  return { head, signedRoot, parts, newest: number() };
}

const encodeSurvey = ({ head, parts, newest }) => bytes(head, list(parts.map(({ index, proof }) => bytes([1], varint(index), withLength(proof)))), varint(newest));

/** Returns the reply of that name to a watcher at an epoch. `ask` gets the true one, or that for another epoch. */
async function lie(name, ask, own) {
  if (name in STATUS) return { status: STATUS[name], body: { error: name, message: "no", epoch: own } };
  const truth = await ask();
  if (truth.status !== 200) return truth;
  const [reply, at] = [parseSurvey(truth.body), async (epoch) => parseSurvey((await ask(epoch)).body)];
  const { parts, signedRoot } = reply;
  await {
    honest: () => {},
    "as it was": async () => (reply.parts = (await at(own)).parts),
    "first span as it was": async () => (parts[0] = (await at(own)).parts[0]),
    "own epoch": async () => Object.assign(reply, await at(own)),
    "later epoch": async () => Object.assign(reply, await at(own + 2)),
    "span left out": () => parts.pop(),
    "span twice": () => parts.splice(-1, 1, parts[0]),
    "spans swapped": () => ([parts[0].proof, parts[1].proof] = [parts[1].proof, parts[0].proof]),
    "forged value": () => truth.body.write("forgery", truth.body.indexOf("genuine")),
    "forged root": () => (signedRoot[signedRoot.length - 8] ^= 1),
    "far ahead": () => (reply.newest += 1e6),
  }[name]();
  return { body: encodeSurvey(reply) };
}

/** Serves a front that notes the path of each request, and the size of the replies. `survey` may answer for a node. */
async function serveFront(t, survey = (ask) => ask(), node = cluster.urls[0]) {
  const seen = { paths: [], bytes: 0, count: (path) => seen.paths.filter((p) => p === path).length };
  const front = await serve(async (url, request) => {
    seen.paths.push(url.pathname.slice("/v1/".length));
    const body = request.method === "POST" ? await buffer(request) : undefined;
    const ask = async (epoch) => {
      const query = new URLSearchParams(url.search);
      if (epoch !== undefined) {
        query.delete("min_epoch");
        query.set("epoch", epoch);
      }
      const response = await fetch(`${node}${url.pathname}?${query}`, { method: request.method, body });
      const reply = Buffer.from(await response.arrayBuffer());
      seen.bytes += reply.length;
      return { status: response.status, body: reply };
    };
    return url.pathname === "/v1/watch" ? survey(ask) : ask();
  });
  t.after(front.close);
  return { seen, front: front.url };
}

describe("the cases of both clients", { concurrency: true }, () => {
  for (const c of JSON.parse(readFileSync(join(REPOSITORY, "testdata", "faults", "watches.json"), "utf8"))) {
    test(c.name, async (t) => {
      const [from, want] = c.call === "next" ? [changed - 1, "w/a=genuine"] : [left, "w/a=genuine k/a:first k/a:evil"];
      const saved = (await (await connect({ nodes: cluster.urls })).watch({ keys: ["w/a", "k/a", "w/none"], prefixes: ["w/p/"], epoch: from })).save();
      const { seen, front } = await serveFront(t, (ask) => lie(c.script.length > 1 ? c.script.shift() : c.script[0], ask, from));
      let lies = 0;
      const watcher = await (await connect({ front, timeoutMs: 60_000, onBadAnswer: () => lies++ })).resumeWatch(saved);
      if (c.fails) {
        await assert.rejects(watcher[c.call](), NoAnswerError);
        assert.equal(watcher.header.epoch, from);
      } else {
        const update = await watcher[c.call]();
        assert.deepEqual([described(update), update.since, update.netOnly], [want, from, c.call === "catchUp"]);
      }
      const slowerWay = seen.paths.some((path) => ["changes", "diff", "range", "keys"].includes(path));
      assert.deepEqual([c.requests && seen.count("watch"), slowerWay, lies > 0 && !c.lies], [c.requests, Boolean(c.slowerWay), false], `${seen.paths}`);
    });
  }
});

test("watchers that step together share one request an epoch, and one that is behind joins them", async (t) => {
  const { seen, front } = await serveFront(t);
  const client = await connect({ front, timeoutMs: 60_000 });
  const watchers = await Promise.all(["w/a", "w/none", "w/", "k/a"].map((prefix) => client.watch({ prefix, epoch: left + 1 })));
  assert.deepEqual(seen.paths, ["root", "watch"]);
  watchers.push(await client.watch({ keys: ["w/a"], epoch: left }));
  seen.paths.length = 0;
  const values = await Promise.all(watchers.map(async (watcher) => {
    const all = [];
    while (watcher.header.epoch < changed) all.push(...(await watcher.next()).changes.map((c) => text(c.value)));
    return all.join();
  }));
  assert.deepEqual([values[0], values[1], values[2], values[4]], ["passing,genuine", "", "passing,genuine", "passing,genuine"]);
  assert.deepEqual(seen.paths, Array(changed - left).fill("watch"));
});

test("a watcher whose signal aborts leaves the request to the others", async () => {
  const client = await connect({ nodes: cluster.urls });
  const [quitter, other] = await Promise.all([0, 1].map(() => client.watch({ keys: ["w/a"], epoch: changed - 1 })));
  const quit = new AbortController();
  const [quitting, staying] = [quitter.next({ signal: quit.signal }), other.next()];
  quit.abort(new Error("enough"));
  await assert.rejects(quitting, /enough/);
  assert.deepEqual([described(await staying), described(await quitter.next())], ["w/a=genuine", "w/a=genuine"]);
});

test("more names than a request holds are proven at one epoch, and the command line reads the state", async () => {
  const keys = [...Array.from({ length: 300 }, (_, n) => `absent/${n}`), "w/a"];
  const watcher = await (await connect({ nodes: cluster.urls })).watch({ keys, epoch: left });
  const state = join(cluster.folder, "state");
  writeFileSync(state, watcher.save());
  assert.equal(described(await watcher.catchUp()), "w/a=genuine");
  const step = await cluster.command(["watch", ...keys.flatMap((key) => ["--key", key]), "--state", state, "--catch-up", "--until", `${changed}`]);
  assert.deepEqual([step.since, step.changes, step.net_only], [left, 1, true]);
});

test("a watch needs a name, and each must be one", async () => {
  const client = await connect({ nodes: cluster.urls });
  for (const options of [{ keys: [] }, { prefixes: [] }, { keys: [""] }, { keys: "w/a" }, { prefixes: [undefined] }]) {
    await assert.rejects(client.watch(options), (error) => error instanceof RangeError || error instanceof TypeError);
  }
});

test("catching up from beyond the window costs what changed, and shows every version of a kept key", async (t) => {
  const brief = await startKeeping("--nodes", "3", "--sealers", "1", "--window", "30", "--epoch-interval", "200ms");
  t.after(brief.stop);
  const prefixes = Array.from({ length: 20 }, (_, n) => `k/${n}/`);
  const minEpoch = await brief.load(prefixes.flatMap((prefix) => Array.from({ length: 30 }, (_, n) => ({ key: prefix + n, value: "v" }))));
  const saved = (await (await connect({ nodes: brief.urls }, brief)).watch({ prefixes, minEpoch })).save();
  const keys = ["k/7/3", ...Array.from({ length: 512 }, (_, n) => `absent/${n}`)];
  const many = (await (await connect({ nodes: brief.urls }, brief)).watch({ keys, minEpoch })).save();
  await put("k/7/3", "evil", brief);
  const last = await put("k/7/3", "v", brief);
  const statement = async (least) => (await fetch(`${brief.urls[0]}/v1/statement?min_epoch=${least}`)).json();
  for (let s = await statement(0); !(s.window_start > last + 30); ) s = await statement(s.epoch + 1);
  const { seen, front } = await serveFront(t, undefined, brief.urls[0]);
  const update = await (await (await connect({ front }, brief)).resumeWatch(saved, { checkHistory: true })).catchUp();
  assert.deepEqual([described(update), update.netOnly], ["k/7/3:v k/7/3:evil", false]);
  assert.ok(seen.paths.every((path) => path === "watch" || path === "keys") && seen.bytes < saved.length / 2, `${seen.paths} took ${seen.bytes} bytes, and it holds ${saved.length}`);
  assert.equal(described(await (await (await connect({ front }, brief)).resumeWatch(many)).catchUp()), "k/7/3:v k/7/3:evil");
  assert.ok(seen.paths.every((path) => path === "watch" || path === "keys"), `more names than a request holds took ${seen.paths.length} requests`);
});
