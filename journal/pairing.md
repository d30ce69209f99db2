# A pairing in lanes

## The problem

Every check of a proof, of a node's terms or of its top openings ends in a product of about eight pairings with fixed points of G2. It took 0.4 ms, which was nearly all of a reader's check,
and such checks were more than half of the curve work of a node with one shard. The Miller loop already ran [one pair in each lane](curve-kernel.md). The final exponentiation was the library's, on one scalar multiplier.

## The options

| Option | Why, or why not |
|---|---|
| One pair in each lane, as before | Every lane repeats the squarings, and the final exponentiation gains nothing |
| Eight checks, one in each lane | Checks that come together already share one pairing |
| One block of the Miller loop in each lane, and one element of Fp12 spread over six lanes | Built. It speeds a lone check up from end to end |

The loop's blocks do not depend on each other, so each lane evaluates one for all the pairs. What is left is a chain of squares and products of a single element, and each lane holds one of its six coefficients.

| Kernel | Instructions | Of the multiplier |
|---|--:|--:|
| Product | 2,166 | 1,302 |
| Square | 1,627 | 902 |
| Cyclotomic square | 1,018 | 502 |

So the multiplier has half to three fifths of the instructions, and under a factor of two is left.

## Results

These are from a busy Zen 5, where the builds took turns.

| | Before | After |
|---|--:|--:|
| The Miller loop of eight pairs | 172 us | 42 |
| A whole check | About 400 us | 117 to 120 |
| Checking the proof of a record | 524, 457, 434 us | 210, 202, 207 |
| Preparing the lines | 3 ms | 7 to 8 |
| `NewVerifier` | 2.5, 2.8, 2.4 ms | 0.6, 0.6, 0.7 |

Preparing costs more, so a verifier makes its first six checks with the library, at 1.1 ms each, and prepares only if there are more. Nothing changes without IFMA.

The kernels are compared with the library on edge elements and on seeded random ones, and by `FuzzPairing`, which has run for only about 20 s.

## A wrong guess

At first servers too made their first checks with the library, to start faster. On 10,080 nodes that moved the cost from an idle start into the first seconds of load, where it came as a burst. Servers now prepare as they start.
