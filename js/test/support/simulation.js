// Runs a test's reads on a clock that does not depend on how fast the machine is.
//
// The clock moves only while nothing else can. Servers of `serve` are called directly. Any other is asked
// over the network, one request at a time, and answers in no time. Writes use neither this clock nor this network.

import { once } from "node:events";
import { request } from "node:http";
import { Readable } from "node:stream";
import { buffer } from "node:stream/consumers";
import { setImmediate, setTimeout as reallySleep } from "node:timers/promises";
import { bytesOf, served, stamped } from "./server.js";

/** Beside a real cluster the clock is no faster than the real one, which it follows in such steps. */
const STEP_MS = 20;

/** Waits on whichever clock the test has. */
export const sleep = (ms, signal) => unlessAborted(signal, new Promise((resolve) => setTimeout(resolve, ms)));

export const never = () => new Promise(() => {});

function unlessAborted(signal, promise) {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    signal?.addEventListener("abort", () => reject(signal.reason));
    promise.then(resolve, reject);
  });
}

async function askReal(url, init) {
  const [reply] = await once(request(url, { method: init.method, agent: false }).end(init.body), "response");
  const [body, { location }] = [await buffer(reply), reply.headers];
  return location && init.redirect !== "manual" ? askReal(location, init) : { status: reply.statusCode, body };
}

function askServed(url, { method = "GET", body, signal }) {
  return new Promise((resolve, reject) => {
    const socket = { destroy: () => reject(new TypeError("the connection was closed")) };
    const asked = Object.assign(Readable.from(body ? [body] : []), { method, signal, socket });
    // As with a real server, a handler that throws fails the test.
    Promise.resolve().then(() => served.get(url.origin)(url, asked)).then(resolve);
  });
}

/** A reply that has `ending` stays open until that resolves. */
function responseOf({ status = 200, headers, body, ending }, signal) {
  return new Response(new ReadableStream({
    start(stream) {
      stream.enqueue(bytesOf(stamped(status, body)));
      unlessAborted(signal, Promise.resolve(ending)).then(() => stream.close(), (error) => stream.error(error));
    },
  }), { status, headers });
}

/** Replaces the timers, `performance.now` and `fetch` until test t ends. It returns a function that stops the clock for good. */
export function simulate(t) {
  const [real, timers] = [{ setTimeout, setInterval, clearTimeout, clearInterval, fetch }, new Set()];
  let [now, ended, outside] = [Math.ceil(performance.now()), false, undefined];
  const set = (repeats) => (call, ms, ...args) => {
    const timer = { at: now + (ms || 0), everyMs: repeats && ms, call: () => call(...args), unref: () => timer };
    timers.add(timer);
    return timer;
  };
  const clear = (timer) => timers.delete(timer) || real.clearTimeout(timer);
  const ask = async (target, init = {}) => {
    const url = new URL(target);
    init.signal?.throwIfAborted();
    const reply = served.has(url.origin) ? askServed(url, init) : (outside = Promise.allSettled([outside]).then(() => askReal(url, init)));
    return responseOf(await unlessAborted(init.signal, reply), init.signal);
  };
  Object.assign(globalThis, { setTimeout: set(false), setInterval: set(true), clearTimeout: clear, clearInterval: clear, fetch: ask });
  performance.now = () => now;
  t.after(() => {
    ended = true;
    t.mock.reset();
    Object.assign(globalThis, real);
    delete performance.now;
  });

  void (async () => {
    while (!ended) {
      const awaited = outside;
      await Promise.allSettled([awaited]);
      await setImmediate();
      if (ended || outside !== awaited) continue;
      let next = { at: Infinity };
      for (const timer of timers) if (timer.at < next.at) next = timer;
      if (timers.size === 0 || (outside && next.at > now + STEP_MS)) {
        if (timers.size > 0) now += STEP_MS;
        await reallySleep(STEP_MS);
        continue;
      }
      now = next.at;
      if (next.everyMs) next.at += next.everyMs;
      else timers.delete(next);
      next.call();
    }
  })();
  return () => (ended = true);
}
