# The browser client and the status page

All times are from a 32-core virtual machine that other work kept overloaded (load average 15 to 190). They move by a
factor of two from run to run, so each is given as median / least, and only large differences mean anything.

## A second verifier as a test of the specification

The client was written from docs/formats.md, docs/commitment.md and the vectors, without reading the Go verifier. It
agreed with every vector, good and forged, on its first run. Writing it still showed four things left unsaid, now in
formats.md:

- The limit on a value's length was stated for the registry, but not as a check on proofs.
- Whether a signed root's root must be a point, and whether successions whose signatures are ignored must parse.
- Ed25519 libraries differ on small-order keys and on crafted signatures. The two verifiers use different libraries, so
  the specification now says that either decision is allowed.
- Nothing named a registry key for people. Its hash would change with every succession, so the fingerprint covers only
  the founding part.

One wrong guess: before the HTTP reference existed, `have=` was taken for a log size. It is an epoch, one less.

## The pairing library

A record check is eight Miller loops and one final exponentiation. The design study had 7 ms for mcl-wasm and 23 ms for
@noble/curves. Eight pairings in Node.js 20 here:

| | Median / least ms |
|---|--:|
| mcl-wasm 2.4.1, plain loops | 18.0 / 16.9 |
| mcl-wasm, precomputed lines, two loops at a time | 12.8 / 11.1 |
| mcl-wasm, its internal `millerLoopVec` (another run, in which the row above gave 13.2 / 9.6) | 13.6 / 10.3 |
| @noble/curves 2.5.2, `pairingBatch` | 75.6 / 67.6 |
| @noble/curves, precomputed lines | 43.7 / 26.8 |

mcl-wasm 1.8.0 and 2.0.0 are no faster. That looked decisive, but Chromium's BigInt is much quicker than Node 20's, so
the whole library was built both ways (js/research has the loser). In Chromium 156, in consecutive runs at a load average
of 90 to 190:

| | mcl-wasm | @noble/curves |
|---|--:|--:|
| Record, warm, ms | 13.8 / 11.8 | 24.0 / 14.4 |
| Range of 100, warm, ms | 20.3 / 12.8 | 34.1 / 19.2 |
| First record, CPU slowed 4x, ms | 710 / 453 | 1,079 / 819 |
| Gzipped | 217 KB | 36 KB |

noble meets the aim for size and misses both limits for time, so mcl-wasm stays. The first-check figures are over
loopback: on a slow mobile link, 180 KB more would outweigh the difference. Neither library can reach the aims of 5 ms and
150 ms. That would take a pairing written for this curve alone, which nobody else would maintain or review.

The vectors caught a mistake in the noble build: it reads (0, 0) as the identity of G2 and calls it valid.

## The first check

With the CPU slowed 4x, it first took 950 ms (median): import 135, base64 decoding 277, compiling 18, the library's
set-up 116, the registry key 188, the check 169. Compiling the WebAssembly, the expected cost, was the smallest.

| Change | Effect at 4x |
|---|---|
| mcl-wasm decodes its base64 with a callback for each byte. The build swaps in a loop, or the browser's own decoder | 277 to 69 ms with the loop |
| Its `isValid` already checks a G2 point's order, so each was checked twice | About 1 ms a point, unslowed, for nine points |
| Its set-up computes the same few kilobytes of constants each time. The build computes them, and the bundle copies them in | Set-up and key together, 329 to 180 ms |
| noble's Ed25519 builds a table on first use: 43 ms unslowed, against 3 for a check. It is turned off | Not in this benchmark, which checks no signature |
| Not kept: removing unused WebAssembly exports with binaryen | 182 to 133 KB gzipped. It needs a 104 MB tool and a list of exports kept by hand, and still misses the aim |

Three runs then gave 674 / 440, 710 / 453 and 775 / 435 ms against a limit of 600, all on the overloaded machine. It has not been measured on an idle one.

WebCrypto would make hashing and Ed25519 free, but browsers offer it only to secure origins, and nodes serve plain HTTP.
It is also asynchronous, and the checks are not.

## Not trusting nodes

- The client asks with `local=1` and refuses redirects. A followed redirect hides which node lied, and could lead to any
  path. Referrals are limited for each seed and not in total, or one liar could spend the whole budget on dead ends.
- It fetches with `no-store`. Named epochs are served as immutable, so a browser would keep a lie for a year.
- Roots are adopted one at a time. Otherwise two calls could each tie a different branch to the same old checkpoint.
- It keeps no shard map, which has 8,192 routes at full scale. A refusal costs one round trip instead.

## The page

The map is a canvas with one cell for each shard. Repainting 8,192 cells took 76 ms, too slow to follow a pointer, so
the outline of the chosen shard is a separate element. The library is a file apart from the page's script, so that
changing the page does not add its 690 KB to the history again.

The page's content policy forbids `eval`, which also stopped the test tool's `waitForFunction`. The tests changed, and the
policy stayed.

## Writing over a slow link

On a slow link the publisher sends smaller requests once one has timed out.
A request id lasts two minutes, in which the link must carry what began to leave before that: up to a value or a socket's buffer for each node.
