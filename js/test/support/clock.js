// A clock that goes by the work done, for tests whose clients and servers all run in this process.

import { syncBuiltinESMExports } from "node:module";
import promises from "node:timers/promises";

/**
 * Until test t ends, each turn of the event loop takes a millisecond, however long the machine needs for it. An exchange over
 * loopback takes a few turns, so no timer overtakes one. The clock is the whole process's, so no other test may run meanwhile.
 */
export function useTurnsAsTime(t) {
  const [timers, startedAt, clearReal] = [new Set(), Date.now() - Math.ceil(performance.now()), clearTimeout];
  let [nowMs, turn, compiling] = [Math.ceil(performance.now()), undefined, 0];
  const start = (repeats) => (call, ms = 0, ...args) => {
    const refresh = () => timers.add(Object.assign(timer, { at: nowMs + ms })) && timer;
    const timer = { run: () => call(...args), repeats, refresh, ref: () => timer, unref: () => timer };
    return refresh();
  };
  const clear = (timer) => (timer?.run ? timers.delete(timer) : clearReal(timer));
  const sleep = (ms, value, { signal } = {}) => new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    start(false)(resolve, ms, value);
    signal?.addEventListener("abort", () => reject(signal.reason), { once: true });
  });
  // The runner's mocks would record each of very many calls.
  const swap = (owner, members) => {
    for (const [name, value] of Object.entries(members)) {
      const own = Object.getOwnPropertyDescriptor(owner, name);
      Object.defineProperty(owner, name, { value, configurable: true });
      t.after(() => (own ? Object.defineProperty(owner, name, own) : Reflect.deleteProperty(owner, name)));
    }
  };
  swap(globalThis, { setTimeout: start(false), setInterval: start(true), clearTimeout: clear, clearInterval: clear });
  swap(promises, { setTimeout: sleep });
  swap(Date, { now: () => startedAt + nowMs });
  swap(performance, { now: () => nowMs, nodeTiming: { get idleTime() { return nowMs; } } });
  swap(AbortSignal, { timeout: (ms) => {
    const over = new AbortController();
    start(false)(() => over.abort(new DOMException("it took too long", "TimeoutError")), ms);
    return over.signal;
  } });
  // Only this is done by other threads, so time stands still for it.
  const { instantiate } = WebAssembly;
  swap(WebAssembly, { instantiate: (...args) => ++compiling && instantiate(...args).finally(() => compiling--) });
  syncBuiltinESMExports();
  const tick = () => {
    [nowMs, turn] = [nowMs + (compiling > 0 ? 0 : 1), setImmediate(tick)];
    for (const timer of [...timers].filter(({ at }) => at <= nowMs)) {
      if (!timers.delete(timer)) continue;
      if (timer.repeats) timer.refresh();
      timer.run();
    }
  };
  tick();
  t.after(() => {
    clearImmediate(turn);
    syncBuiltinESMExports();
  });
}
