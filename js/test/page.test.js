// A node's status page, in Chromium.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { launchBrowser, noBrowser } from "./support/browser.js";
import { startCluster } from "./support/cluster.js";
import { PACKAGE, REPOSITORY } from "./support/files.js";

test("the committed scripts are those that the source builds", () => {
  for (const [folder, name] of [["dist", "shardroot.js"], ["build", "app.js"]]) {
    const committed = readFileSync(join(REPOSITORY, "internal", "app", "webui", "static", name));
    assert.ok(committed.equals(readFileSync(join(PACKAGE, folder, name))), `${name} is stale: run "npm run page" in js/`);
  }
});

const MARKUP = `<img src=x onerror="document.title='owned'"><b>bold</b>`;

const LONG = "0123456789 ".repeat(20_000) + "the end";

describe("the status page", { skip: noBrowser }, () => {
  let cluster, browser, loaded;

  before(async () => {
    [cluster, browser] = await Promise.all([startCluster(), launchBrowser()]);
    loaded = await cluster.load([
      { key: "plain", value: "a value" },
      { key: MARKUP, value: MARKUP },
      { key: "reversed", value: "a\u202etxt.exe" },
      { key: "unseen", value: "می\u200cخواهم\r\na\u3164\u00a0\ufe0f\u2028 \ufffd" },
      { key: "long", value: LONG },
      { key_hex: "ff00", value_hex: "c328" },
    ]);
    // The page never reads from before its first root, so every lookup sees the records.
    assert.ok((await fetch(`${cluster.urls[0]}/v1/root?min_epoch=${loaded}`)).ok);
  });
  after(() => Promise.all([browser.close(), cluster.stop()]));

  /** Opens the first node's page. The test fails if a script throws or the page's policy blocks anything. */
  async function open(t, { routes = {}, viewport } = {}) {
    const page = await browser.newPage({ viewport });
    const errors = [];
    page.on("pageerror", (error) => errors.push(error.message));
    page.on("console", (message) => /Content Security Policy/.test(message.text()) && errors.push(message.text()));
    t.after(async () => {
      await page.unrouteAll({ behavior: "ignoreErrors" });
      await page.close();
      assert.deepEqual(errors, []);
    });
    for (const [path, handler] of Object.entries(routes)) await page.route((url) => url.pathname === path, handler);
    await page.goto(cluster.urls[0]);
    await page.locator("#roots tr").first().waitFor();
    const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
    const lookUp = async (key) => {
      await page.fill("#key", key);
      await page.click("#prove");
      await shows("#result .badge", /proven/);
      return [await page.textContent("#result .badge"), ...(await page.locator("#result :is(.value code, .problem)").allTextContents())];
    };
    return { page, shows, lookUp };
  }

  test("shows live roots, and the fingerprint that the command line prints", async (t) => {
    const { page, shows } = await open(t);
    await page.locator("#roots tr").nth(2).waitFor();
    const [epoch, root] = await page.locator("#roots tr:first-child td").allTextContents();
    assert.equal(root, (await cluster.command(["root", "--epoch", epoch])).root);
    assert.equal((await page.textContent("#fingerprint")).replaceAll(" ", ""), (await cluster.command(["status"])).key_fingerprint);
    await shows("#verdict", /^All shards healthy$/);
    await shows("#records", /^6$/);
    await shows("#count-good", /^16$/);
  });

  test("proves records and absences, and saves a receipt", async (t) => {
    const { page, shows, lookUp } = await open(t);
    assert.deepEqual(await lookUp("plain"), ["Record proven", "a value"]);
    await shows("#shard", /^Shard 7: "p" to 0x80/);
    const [download] = await Promise.all([page.waitForEvent("download"), page.click("text=Save the receipt")]);
    assert.equal((await cluster.command(["verify", await download.path()])).value, "a value");
    assert.deepEqual(await lookUp("plai"), ["Absence proven"]);

    await page.fill("#at-epoch", "99,999,999");
    assert.match((await lookUp("plain")).join(), /^Nothing was proven,.*future_epoch/s);
    await page.fill("#at-epoch", `${loaded}`);
    await page.check("#hex");
    assert.deepEqual(await lookUp("ff00"), ["Record proven", "c328"]);
    assert.deepEqual(await lookUp("0xFF00"), ["Record proven", "c328"]);
    assert.equal((await lookUp("not hex"))[0], "Nothing was proven");
  });

  test("users' text stays text", async (t) => {
    const { page, lookUp } = await open(t);
    assert.deepEqual(await lookUp(MARKUP), ["Record proven", MARKUP]);
    assert.equal(await page.locator("#result :is(img, b)").count(), 0);
    assert.deepEqual(await lookUp("reversed"), ["Record proven", "aU+202Etxt.exe"]);
    assert.deepEqual(await page.locator("#result mark").allTextContents(), ["U+202E"]);
    assert.deepEqual(await lookUp("unseen"), ["Record proven", "میU+200CخواهمU+000D\naU+3164U+00A0U+FE0FU+2028 \ufffd"]);
  });

  test("thousands of reads at once all succeed", async (t) => {
    const { page } = await open(t);
    const failures = await page.evaluate(async (node) => {
      const { Client } = await import(`${node}/ui/shardroot.js`);
      const client = await Client.create({ registryKey: (await (await fetch(`${node}/v1/registry-key`)).json()).registry_key, nodes: [node], timeoutMs: 120_000 });
      const ends = await Promise.allSettled(Array.from({ length: 2000 }, (_, i) => client.get(`k${i}`)));
      return ends.flatMap(({ reason }) => reason?.message ?? []);
    }, cluster.urls[0]);
    assert.equal(failures.length, 0, failures[0]);
  });

  test("a long value can be read to its end, and saved", async (t) => {
    const { page, lookUp } = await open(t);
    assert.deepEqual(await lookUp("long"), ["Record proven", LONG]);
    const [download] = await Promise.all([page.waitForEvent("download"), page.click("text=Save the value")]);
    assert.equal(readFileSync(await download.path(), "utf8"), LONG);
  });

  test("says when its node freezes, stops sealing, or serves another registry", async (t) => {
    let status = (route) => route.continue();
    let root = status;
    const { page, shows } = await open(t, { routes: { "/v1/status": (route) => status(route), "/v1/root": (route) => root(route) } });
    await shows("#verdict", /healthy/);
    const hanging = [];
    status = (route) => hanging.push(route);
    await shows("#verdict", /the node is not answering/);

    const refuse = (error) => (route) => route.fulfill({ status: 503, json: { error, message: "refused", epoch: 1 } });
    [status, root] = [refuse("unavailable"), refuse("future_epoch")];
    await Promise.all(hanging.map(status));
    await page.clock.setFixedTime(Date.now() + 60_000);
    await shows("#verdict", /no other node answers$/);
    const reply = await (await fetch(`${cluster.urls[1]}/v1/root?epoch=1`)).json();
    const own = (route) => route.request().url().startsWith(cluster.urls[0]);
    const others = (answer) => (route) => (own(route) ? refuse("future_epoch")(route) : answer(route));
    root = others((route) => route.continue());
    await shows("#verdict", /it is cut off$/);
    const behind = (route) => route.fulfill({ json: reply, headers: { "Access-Control-Allow-Origin": "*" } });
    root = others((route) => (route.request().url().startsWith(cluster.urls[1]) ? behind(route) : route.abort()));
    await shows("#verdict", /or this site is cut off$/);
    root = others(behind);
    await shows("#verdict", /nor have the others: sealing has stopped, or the nodes are cut off from the sealers$/);

    // The others got some more roots, and then stopped too.
    const last = await (await fetch(`${cluster.urls[1]}/v1/root`)).json();
    root = others((route) => route.fulfill({ json: last, headers: { "Access-Control-Allow-Origin": "*" } }));
    await shows("#verdict", /it is cut off$/);
    await page.clock.setFixedTime(Date.now() + 120_000);
    await shows("#verdict", /nor have the others/);

    // The node itself judges the name, which is changed here as if the registry had been.
    status = (route) => route.continue({ url: route.request().url().replace(/registry=\w+/, `registry=${"0".repeat(64)}`) });
    await shows("#verdict", /another registry/);
    assert.ok(await page.isHidden("#records"));
  });

  test("says that sealing has stopped while the leader reports an old root", async (t) => {
    let fields = { root_age_ms: 90_000 };
    const status = async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), ...fields } });
    const { shows } = await open(t, { routes: { "/v1/status": status } });
    await shows("#verdict.bad", /^Sealing has stopped: no new root for 90 s$/);
    fields = {};
    await shows("#verdict.good", /^All shards healthy$/);
  });

  test("a forged answer is not shown", async (t) => {
    const forge = async (route) => {
      const response = await route.fetch();
      const json = await response.json();
      json.proof &&= btoa(atob(json.proof).replace("a value", "a lie!!"));
      await route.fulfill({ response, json });
    };
    const { lookUp } = await open(t, { routes: { "/v1/key": forge } });
    assert.match((await lookUp("plain")).join(), /^Nothing was proven,.*the opening does not match the root/s);
  });

  test("one bad shard among 8,192 can be seen and chosen, on a phone too", async (t) => {
    const shards = [...Array(8192).keys()];
    const bound = (n) => (n % 8192 === 0 ? "" : (n * 8).toString(16).padStart(4, "0"));
    const replace = (fields) => async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), ...fields } });
    const sizes = { slots_used: 1, records: 1, bytes: 1, writes: 1, reads: 0 };
    const routes = {
      "/v1/status": replace({ detail: shards.map((shard) => ({ shard, healthy: shard === 5000 ? 1 : 3, led: true, ...sizes })) }),
      "/v1/map": replace({ routes: shards.map((shard) => ({ shard, lo_hex: bound(shard), hi_hex: bound(shard + 1), primary: 1, members: [1, 2, 3] })) }),
    };
    for (const width of [1280, 360]) {
      const { page, shows } = await open(t, { routes, viewport: { width, height: 800 } });
      await shows("#verdict", /^1 shard cannot take writes$/);
      await shows("#down li", /^Shard 5000: 0x9c40 to 0x9c48 /);
      const red = await page.locator("#map").evaluate((canvas) => {
        const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
        const pixel = data.findIndex((level, i) => i % 4 === 0 && level > 200 && data[i + 2] < 100) / 4;
        return { x: (pixel % canvas.width) + 1, y: Math.floor(pixel / canvas.width) + 1 };
      });
      await page.hover("#map", { position: red });
      await shows("#shard", /^Shard 5000: .* 1 healthy of node-1 \(primary\), node-2, node-3$/);
      await page.press("#map", "ArrowRight");
      await shows("#shard", /^Shard 5001: /);
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
    }
  });

  test("shows a node die, and then that its own node is gone", async (t) => {
    const { shows, lookUp } = await open(t);
    process.kill(cluster.nodes[1].pid, "SIGKILL");
    await shows("#nodes-down", "down: node-2");
    await shows("#verdict", /short of a replica/);
    assert.deepEqual(await lookUp("plain"), ["Record proven", "a value"]);
    process.kill(cluster.nodes[0].pid, "SIGKILL");
    await shows("#verdict", /No report/);
  });
});
