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

Sums of 128 terms left 85 to 97 ms, so they have 64. A root's signatures were still checked in one step.
Over more runs the first lookup, whose code is still cold, froze the page for 76 to 122 ms. Once the two products of a signature shared their doublings, eight runs gave 49 to 101 ms.
That was with three sealers, and each further signature would have added to it. **A signature now yields after every eight doublings.** In turns, the first lookup froze the page for 85, 71 and 116 ms before, and for 43, 43 and 44 ms after.
Ten runs in all gave 38 to 49 ms. Replies that bring the same root share its check, which they got for free while it could not pause. A statement, and the `signedRoot` option, are still checked in one step.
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

The registry has the 30,000 most downloaded names of npm, with made-up versions. Each value is `sha512-` and 64 random bytes in base64. The lockfile has a random version of 1,500 random names, which lie in 1,214 pages of about 88 records.
A node stood in for the front. The link carries 50 KB a second.

| KB | At first | The floor | Why |
|---|--:|--:|---|
| Hashes inside pages | 254 | 231 | Each subtree without an asked cell, once. They have 26 random bytes |
| Points | 91 | 89 | Two for each page, and one for each prefix of a position |
| Values | 143 | 96 | 64 random bytes each |
| Positions, fences, indexes and headers | 20 | 0 | |
| **All** | **508** | **416** | Now 441 |

**So the floor is 8.3 s of the link, and 8.6 s with one round trip.** No encoding of these proofs reaches 8 s. The 1,500 most popular names lie closer together, in 1,020 pages. Their floor is 8.1 s, and they took 9.5 s.

The 2 s that were not the link's came from our own four requests. They were equal and shared the link, so they ended together. The link was then idle while all four were checked and the next four were on their way, and that happened three times.

| Change | KB | Seconds |
|---|--:|---|
| Before | 508 | 12.16, 12.39, 12.25 |
| Only unequal first requests, of 32, 64, 96 and 128 keys | 509 | 11.29 |
| Only packed proofs | 440 | 10.75 |
| **Both** | 441 | 10.00, 9.98, 9.97, in turns with the first row. Two earlier runs took 10.04 and 10.24 |
| Both, and the last requests shrink too | 443 | 10.17, 10.14. Left out: four more requests cost what the shorter last check saved |

Of those 10 s, 8.8 are bytes, 0.8 pass before the first of them, and 0.4 are the checks of the last replies.

[A packed proof](../docs/formats.md#packed-proofs) only carries the ordinary one, so the verifier, receipts and the servers' messages are as they were.
Gzip of the ordinary proofs gave 479 KB. It finds the repeated hashes, but one code for base64 and random bytes together saves almost nothing. So the values stand apart, in blocks of their own.
Values that do not compress would leave about 40 KB more.

Packing has a price. A lockfile costs the nodes 27 to 30 ms of CPU time in all, where it took 17 to 23. In Node.js, `getMany` of 300 took 307, 305 and 277 ms, against 217, 231 and 263 in turns. The Go client does not ask for it.

| Not built | It would save, by arithmetic | Against it |
|---|--:|---|
| Send the first keys beside the request for the root | 0.4 s | A front's cached root is often of another epoch, and the reply is then wasted. In an outage each call would also have two requests to repeat |
| Add up the points B under weights drawn from a hash | 39 KB | The floor would still be 7.8 s before any field or check. It needs a new receipt and a new argument, and adding up the other points is [known to allow forgeries](../docs/commitment.md#conditions) |
| Send a shard's page digests in place of its openings | About 12 KB | The reader would hash 4,000 bases to the curve |
| Leave out the values, which a lockfile has already | 100 KB | That is another question than `getMany` asks. With the first row it would come near 7.6 s |
| Smaller pages, or shorter hashes | 39 KB for each halving of the pages, less the points that are no longer shared | They change what is stored, and what each write costs |

## A million phones after a power cut

The Go client had gained rules that this one lacked. A phone makes one call at a time, so its whole budget of retries is there for each, and bounds nothing.

| Rule in Go | A million phones without it | In TypeScript |
|---|---|---|
| A read that its holders refuse goes to the seeds only once | This client has no map, so each of its six rounds went through all the seeds | Later rounds begin with the holders. One round, after a third of the timeout or at the end, asks all the seeds, since the first may have named accomplices |
| After that has been in vain, one read a second goes there | No gain for a phone, but a busy server's other reads pay for any number of searches | The same rule |
| None: Go has a map | While the seeds were starting, each round asked them all | A round ends after three that are starting, and the next takes other seeds |
| Hedge after 10 to 50 ms, and spare backups that stall | Nothing. A round trip takes longer, and one call has no such statistics | Not ported. It hedges after 0.5 s and two round trips |
| Pauses that double between rounds, with jitter | | It had them |
| Hold a new root back while reads are of the old one | Nothing. A phone does not read beside its follower | Not ported |
| One timeout for a whole call, which only proofs renew | No more requests | Not ported. Its manual promises a limit on each request |

| Requests that ten seeds get, on a simulated clock | Before | Now |
|---|--:|--:|
| One read whose three holders are recovering | 60 | 11 |
| Twenty such reads, with retries to spare | 1,200 | 30 |
| One read while all the seeds are starting | 60 | 28 |

A lying seed now costs a read about 3 s, once, where it cost a round trip. Behind a front nothing has changed: a read makes up to 18 requests, and the front's cache and rate limit are what spares the nodes.
