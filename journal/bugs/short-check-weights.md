# A dishonest peer could make an honest node serve proofs that do not verify
State: fixed
Kind: wrong answer
Found by: reading the code

**How it showed.** It never did in a run. A node checks terms and top openings as one random sum, and the weights had been cut to 12 random bits
for speed. Two wrong points that cancel under equal weights therefore passed about one check in 4,000, and a peer may try in every epoch.

**Cause.** The check was designed for accidents. But `copiesFit` checks terms that a primary sends, and `CheckTops` openings that a sealer sends.

**Fix.** `checkWeight` in `crypto/commitment/checker.go` draws 62 bits from the runtime's ChaCha8 generator, which the system seeds. A try succeeds
once in 2^62, costs the peer a message, and tells it nothing about the next. Going back to 24 bits would have left one success in 17 million checks,
which a large registry makes in a day. Verifying every proof that is served would cost half a millisecond each.

**Test.** `TestTheWeightsOfANodesChecksCannotBeGuessed`. With the old weights a value came twice after 34 draws. There is no script on the real programs.

**Cost.** More CPU for each check; [the cost of the fixes](../cost-of-the-fixes.md) has the figure. No format changed.
