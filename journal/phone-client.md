# The TypeScript client on a phone

In Chromium with 300 ms a request, 400 kbit/s and a quarter of a core, the library took 5 s to load, and a lockfile froze the page for over a second. In Node.js, 300 `get`s at once cost over ten times what `getMany` does.
All figures are from six nodes with 350,000 records of 95 bytes, in 64 shards, on a machine that other work kept busy.

## The size

The target was 100 KB gzipped. The publisher's code was already in a file of its own, and 190 of the 244 KB were the pairing library, mcl-wasm.

| Change, each on top of the last | KB |
|---|--:|
| Before | 244 |
| Call its C interface directly, keep only the 19 exports that we use, and deflate the code before its base64 | 130 |
| Leave out the functions that only other curves' pointers lead to | 108 |
| Ed25519 from its author's small library, less the table that it builds on first use | 101 |
| Follow those pointers exactly, and inline less | 95 |

| Rival | Against it |
|---|---|
| @noble/curves for the pairing | 36 KB, but [about twice the time](browser-client.md) for each check |
| A pairing of our own in WebAssembly | Nobody else would maintain or review it |
| The WebAssembly as a second file | No fewer bytes, and a page that copies the one file would break |

[An earlier try](browser-client.md) had stopped at 133 KB, because the library calls its arithmetic through a table that keeps every size of field alive. But the build already ran the set-up ahead of time, so the pointers are known.
The build now follows calls from the exports, and takes a table entry only if reachable code can get its pointer. It needs binaryen, which is 104 MB, for development only.

That analysis was wrong three times. It missed arrays of pointers that are longer than BN254's eight limbs, arrays that are read with an offset, and pointers that are literals.
**With the last mistake all the vectors and a real lockfile passed.** Only a comparison with the whole library, over sums of every length and weights of every size, found it. That test stays.
A missing function traps, so such a mistake cannot give a wrong answer. A function that clears the variables at the start also had to go, which took a while to see.

## Freezes

| Option | Outcome |
|---|---|
| A worker | Not built. It needs a second file or a `blob:` policy, and the verifier's state in two places |
| Smaller requests | They bound no check of a receipt, and each costs a pairing check more |
| **Checks as generators** | Chosen. One code runs at once for `Verifier`, and in slices of 15 ms for `Client` and `checkReceiptAsync` |

All checks share one slice, or four requests would take four in a row. A pause is a message and not a timer, which a hidden page would hold back for a second.

| Longest freeze, ms | Before | Now |
|---|--:|--:|
| Loading a registry key | 108 | 38 |
| The first lookup | 190 | 76 |
| A lockfile of 1,500 | 1,359 | 71 |
| Its receipt, now with `checkReceiptAsync` | 2,458 | 71 |
| Following 20 names | 236 | 65 |

Sums of 128 terms left 85 to 97 ms, so they have 64. A root's signatures are still checked in one step, which is the longest that is left.
Over more runs the first lookup, whose code is still cold, froze the page for 76 to 122 ms. Since the two products of a signature share their doublings, eight runs gave 49 to 101 ms.
`checkReceipt` stays synchronous, as it was released.

## Calls that are made together

Reads that are made in one turn go as `getMany` does. A proof about many keys has all the bytes of each key's own proof, so each read still gets an ordinary receipt.
Fewer than eight go alone, since sharing takes a second round trip for the root and passes a front's cache by. If a node refuses the shared read, each key that is left goes alone, so that one shard fails only its own reads.
At first that followed every failure, and a silent node was then waited for twice.

Single writes already shared signatures in their lanes. What they paid for was a loop of retries, and a dozen promises, for each. They now share those, and each is still told of its own end.

| CPU time, three runs in turns | Before | Now |
|---|---|---|
| `getMany` of 300, ms | 311; 279; 330 | 270; 240; 290 |
| 300 `get`s, ms | 4,102; 3,625; 3,340 | 283; 270; 234 |
| `write`, us each | 51; 57; 64 | 56; 64; 58 |
| `put`, us each | 170; 207; 184 | 63; 77; 63 |

## The lockfile misses its 8 s

It took 12.8 s before, and takes 12.0 s. Its replies are 510 KB, which the link needs 10.2 s to carry, and the root and the first request add 0.9 s.
The values are 142 KB of that. The rest is 247 bytes a key: two points of its own, and about 170 bytes of hashes inside its page. None of that compresses, so even with empty values the link would need 7.4 s, and the whole over 8.
Only smaller proofs can reach the target. Adding up the openings under weights drawn from a hash would save a quarter, and most of the checking, but it is a new argument for the commitment, and was not tried.
