# The time and the memory accesses of `init` and `ceremony contribute` depended on the secrets of the opening key
State: fixed
Kind: security
Found by: reading the code

**How it showed.** Multiplying 512 points took 1.65 ms by a random scalar, 0.46 ms by 2^63 and 0.03 ms by 1, at best of 100. No secret was recovered from that, nor was it tried.
But each secret is used on millions of points, in the same way, so another tenant of the machine has that many looks at it. Whoever learns the secrets can forge any proof.

**Cause.** `ScaleAll` was an ordinary sum, which skips zero digits and indexes its tables by the others. The points of G2 went through `math/big`, and the Schnorr responses
through the library's field, which reduces a sum only if it has to.

**Fix** (`curve/secret.go`). One ladder serves G1 and G2: signed digits of four bits, a fixed number of them, complete formulas, and a table that is read whole under masks. With AVX-512 IFMA it
runs on the generated formulas that were there, which have no branch. Elsewhere, in G2 and for scalars it runs on a small field without branches. A result's z is multiplied by a random number before it
is inverted. Blinding the scalar alone was rejected, since one trace of both shares gives their sum.

**Test.** `TestEverySecretTakesTheSameSteps`, which fails if the ladder skips a zero digit, and two tests against the library. The three scalars now take 3.90, 3.91 and 3.88 ms. In the disassembly for amd64, the conditional
jumps of the field, the formulas, the split and the table's reader are checks of the stack, of bounds and of loop counters. Go does not promise that, no test holds it to it, and other processors were not looked at.
Power and clock speed can still depend on the data.

**Cost.** A point takes 10.4 µs where it took 5.0. Without IFMA it takes 71 µs, where it took 32 with MULX and 64 without. A default `init` took 25 s of CPU where it took 13. Reads and writes are untouched.
[Kernels with MULX](../full-shards.md#the-key-without-ifma) and shared doublings have since taken over half off the time without IFMA, and a test holds those to having no branch.
