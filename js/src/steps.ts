// Long checks are written as steps, so that they can run at once or let the page go on in between.

/** Work that yields wherever it may pause. */
export type Steps<T> = Generator<undefined, T, undefined>;

/** For so long all checks together may keep the thread. The step that ends the slice comes on top. */
const SLICE_MS = 15;

let sliceEnd = 0;
let pause: Promise<void> | undefined;

/** Resolves in a later task. A timer would be held back, for a second if the page is hidden. */
export function nextTask(): Promise<void> {
  return new Promise((resolve) => {
    const { port1, port2 } = new MessageChannel();
    port1.onmessage = () => {
      port1.close();
      resolve();
    };
    port2.postMessage(undefined);
  });
}

/** Maps items, each in a step of its own. */
export function* mapInSteps<T, U>(items: Iterable<T>, map: (item: T) => U): Steps<U[]> {
  const results: U[] = [];
  for (const item of items) {
    results.push(map(item));
    yield;
  }
  return results;
}

/** Runs steps without a pause. */
export function atOnce<T>(steps: Steps<T>): T {
  for (;;) {
    const step = steps.next();
    if (step.done) return step.value;
  }
}

/** Runs steps, and lets other tasks run whenever the slice is over. A signal ends them at a pause. */
export async function inSlices<T>(steps: Steps<T>, signal?: AbortSignal): Promise<T> {
  for (;;) {
    while (performance.now() > sliceEnd) {
      await (pause ??= nextTask().then(() => {
        [pause, sliceEnd] = [undefined, performance.now() + SLICE_MS];
      }));
      signal?.throwIfAborted();
    }
    const step = steps.next();
    if (step.done) return step.value;
  }
}
