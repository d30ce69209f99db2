// A signal takes longer to add a listener the more it has, and thousands of calls may share one.

const listeners = new WeakMap<AbortSignal, Set<() => void>>();

/** Has listener called when signal aborts, until the function that it returns is called. */
export function onAbort(signal: AbortSignal | undefined, listener: () => void): () => void {
  if (!signal) return () => undefined;
  const all = listeners.get(signal) ?? new Set();
  if (!listeners.has(signal)) {
    listeners.set(signal, all);
    signal.addEventListener("abort", () => {
      for (const each of all) each();
    });
  }
  all.add(listener);
  return () => void all.delete(listener);
}
