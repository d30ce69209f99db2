# The bake-off

The design study chose our commitment from measurements made with plain library calls. Since then ours has gained a
vector kernel, deeds, tags and a self-check, so the choice needed testing again, with the product's own code and
against rivals that work. `research/bakeoff` does that, and [runs-v0.1.0/rivals.md](runs-v0.1.0/rivals.md) has the
tables. Times here are the best of 15 rounds, in CPU time, on a machine at a load average of 83 to 223.

## Making it fair

- **PST and KZG got our kernel and our pages.** They use the same curve, so beating their plain versions with our
  assembly would have shown nothing. It mattered: a PST write takes 63 us with the kernel and 314 without.
- **Ours pays for everything a primary does**, and for the sealers' additions. No rival checks its own work, keeps
  a deed, or saves a version. The sealers' check of reports is left out, since it is shared among 8,192 shards.
- **The clock is the process's CPU time on one core.** A thread's would miss the goroutines that go-verkle starts.
  The collector runs only between rounds, because Verkle's 3.2 GB heap would be scanned on whoever's turn it was.
  That also forgives those who allocate most.

The first run was unfair by accident. Keys were allocated in random order, so hashing a page fetched 89 keys from
all over memory. With neighbouring keys laid together, as a store has them, our write fell from 60 to 41 us, PST's
from 85 to 63 and KZG's from 40 to 20, while the hash tree stayed at 11. Our lattice hash also made a new hasher for
each record; one for each batch took its write from 8.2 to 3.9 us.

`-tags purego` was meant to show ours without the kernel, but it shows more: it also removes gnark-crypto's field
assembly and the SHA instructions, and the hash tree's check went from 4.3 to 12.4 us. So a third run turns off only
AVX-512. Our check takes 0.51 ms with the kernel, 1.02 without, and 1.52 under `purego`.

## Where ours loses

| To | By |
|---|---|
| Binary hash tree | Check 508 against 4.3 us. Write 41 against 11 us, or 166 against 11 without AVX-512. First proof 59 against 4 us. It needs no setup or pairing assumption, and a quantum computer would not break it. |
| IAVL | Check 508 against 14 us, write 41 against 24 us. |
| Flat KZG | Write 41 against 20 us, check 508 against 415 us, and a setup of 262 KB against 26 GB. Its proof has 222 bytes against 411, though only to its shard's root. |
| PST | Small batches: 289 against 100 us a write, since ours pays a pairing check for each batch. First proof 59 against 27 us. Setup 26 against 4.3 GB. |
| Lattice hash | Write 41 against 4 us, and it adds up too, with no setup. |
| Verkle | Writes without AVX-512: 166 against 137 us. It needs no trusted setup. |

On batches of 6 to a lone shard ours is the slowest of all seven. That is the case of a node with one replica, which
is what a registry of 30,000 nodes has. At 25 writes a second for a shard it comes to under 1% of a core.

## Why it stays

The design needs a root that is a sum, which leaves ours, PST and the lattice hash. The lattice hash cannot open a
record: its proof is the 24 MB shard, checked in 0.46 s. PST's proof has 989 bytes and takes 1.17 ms to check, so it
misses both limits, 512 bytes and 1 ms, even on our kernel. Ours has 411 bytes and takes 0.51 ms.

If the root did not have to be a sum, a hash tree would be the better choice for everything but proof size: 622
bytes, and 416 more to reach a root over 8,192 shards.

## What the design study got wrong

- It had our write 4.6 times cheaper than PST's (0.28 against 1.3 ms, from the design study). In batches of 500 the
  ratio is 1.5, or 1.9 without AVX-512. The case against PST is its proof and its check, hardly its write.
- It put proving on demand at some 1,700 cores for a hot shard. That holds for Verkle: 49 ms times 50,000 a second is
  2,400 cores. But KZG over pages has only 4,096 openings to make in an epoch, and at 4.9 ms each that is 10 cores.
  Making all of them at once by FFT (Feist and Khovratovich) might cost less still, and was not built. What rules out
  flat KZG is that its shards do not add up.

## Radices and page sizes

- **Eight levels of small radices** make a first proof cheaper (45 against 59 us), but add 64 bytes, and ten pairings
  no longer fit one vector of eight: the check goes from 508 to 714 us.
- **Radix 32 in the lower levels** (4,32,32) buys nothing, and a range takes three times as long to prove.
- **Pages of 357 records** (1,024 slots) save a level and four fifths of the setup, but the proof grows to 433 bytes,
  a write to 57 us and a first proof to 265 us.
- **Pages of 22 records** (16,384 slots) give the shortest record proof, 359 bytes, and the cheapest write, 36 us.
  They need a 103 GB setup, and a range of 100 takes 887 bytes against 676.

No other shape wins outright, so 32,24,16 over 16,16,16 stays.

## etcd

The design study measured 5,700 puts for each CPU-second, and 13,100 in batches. Our first runs of etcd 3.4.23 gave
at best 1,815 and 2,441, which was too flattering to believe. Each member had 32 threads and the default collector
on a crowded machine. With `GOMAXPROCS=2 GOGC=400` it gave 2,835 and 6,307, and version 3.7.4 gave 3,364 and 7,325.
We did not separate the two settings' effects. That is still a little over half the study's figures. The load on the
machine and the million preloaded records may explain it, but we have not shown that, so a claim to beat etcd should
use the study's figures, or runs made side by side.

A transaction may not name a key twice, and Zipf updates often would. The later write replaces the earlier, and the
two count as one.
