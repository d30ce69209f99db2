// Lets reads of single keys that are made together share requests and checks, as those of `getMany` do.

import type { KeyAnswer } from "./answers.js";
import { NoAnswerError, ProxyError, RefusedError, VerificationError } from "./errors.js";
import type { TrustedRoot } from "./follower.js";
import { ManyRead } from "./manyread.js";
import type { Nodes } from "./nodes.js";
import type { Scheme } from "./scheme.js";
import { Together } from "./together.js";

/** Fewer go by themselves, which takes one round trip in place of two, and lets a front cache the answers. */
const FEWEST_SHARED = 8;

/** A key's answer, and the proof that a read of that key alone would have brought. */
export interface Single {
  root: TrustedRoot;
  answer: KeyAnswer;
  proof: Uint8Array;
}

/** One read. It is given undefined if it is to go by itself. */
interface Asked {
  key: Uint8Array;
  give: (single: Single | undefined) => void;
}

/** Throws the failure of a shared read, unless it may be that of only some keys. Nodes that are silent or overloaded are not asked for more. */
function unlessSomeMayDo(failure: unknown): void {
  const isParticular = (error: Error) => (error instanceof RefusedError ? error.code !== "overloaded" : error instanceof VerificationError || error instanceof ProxyError);
  if (!(failure instanceof NoAnswerError && failure.failures.some(({ error }) => isParticular(error)))) throw failure;
}

export class Singles {
  private readonly together = new Together<Asked, undefined>();

  constructor(
    private readonly nodes: Nodes,
    private readonly scheme: Scheme,
  ) {}

  /**
   * Reads key with the others of that name, under the root that the first of them fetches. It gives an answer as soon as that is
   * proven. If the shared read is refused it gives undefined, so that one shard's trouble fails only the reads of that shard.
   */
  read(name: string, key: Uint8Array, signal: AbortSignal | undefined, fetchRoot: (signal: AbortSignal) => Promise<TrustedRoot>): Promise<Single | undefined> {
    const work = async (all: Asked[], over: AbortSignal) => {
      if (all.length >= FEWEST_SHARED) await this.readAll(all, fetchRoot, over).catch(unlessSomeMayDo);
      return [];
    };
    return new Promise((give, reject) => {
      this.together.join(name, { key, give }, signal, work).then(give, reject);
    });
  }

  private async readAll(all: readonly Asked[], fetchRoot: (signal: AbortSignal) => Promise<TrustedRoot>, signal: AbortSignal): Promise<void> {
    const root = await fetchRoot(signal);
    await new ManyRead(this.nodes, this.scheme, root.header, all.map(({ key }) => key), signal, (i, { answer, alone }) => {
      all[i]?.give({ root, answer, proof: alone() });
    }).run();
  }
}
