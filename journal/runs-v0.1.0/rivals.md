# Comparison with other commitments and with etcd

Of the schemes measured, three have a root that is the sum of the shards' commitments. Among those, ours has the
shortest proofs and the fastest check. A hash tree does not add up, but it checks over 100 times faster, writes 3 to
18 times faster, and needs no setup. [commitment.md](../../docs/commitment.md) describes our scheme.

## Command and hardware

```sh
cd research/bakeoff
taskset -c 0 go run .                                                # five minutes, 6 GB, Linux
GODEBUG=cpu.avx512ifma=off,cpu.avx512bw=off taskset -c 0 go run .    # without our vector kernels
taskset -c 0 go run -tags purego .                                   # without most assembly
```

The figures are from one core of a virtual 32-core AMD EPYC (family 26, with AVX-512 IFMA and SHA instructions),
Go 1.26.8, at commit `8627fbd`. The three builds ran side by side, and other work used other cores.

Every scheme holds the same shard in memory: 366,000 records with 32-byte keys and 200-byte values. Ours has the
full-scale shape, with all 4,096 slots and every sibling on the path in use. The schemes take turns through 15
rounds of the same writes (70% inserts, 30% updates) and questions. Every answer is checked. Times are
**CPU microseconds, best round / median round**, without disk, network or garbage collection.

## Targets

| Full-scale shape, one core | Must reach | Aim | Measured | Without AVX-512 |
|---|--:|--:|--:|--:|
| Check a record, us | 1,000 | 500 | 466 / 489 | 676 / 737 |
| Check an absence, us | 1,000 | 500 | 466 / 490 | 706 / 867 |
| Check a range of 100, us | 3,000 | 1,500 | 632 / 664 | 997 / 1,148 |
| Record proof, mean bytes beyond key and value | 512 | 416 | 411 | 411 |
| Absence proof, mean bytes | 700 | 512 | 472 | 472 |
| Range of 100, mean bytes beyond keys and values | | | 676 | 676 |

With AVX-512 IFMA every limit and every aim is met, the 0.5 ms narrowly. Without it every limit is met, and the aim of 0.5 ms is missed.

## Time

| Scheme | Write, 500 a batch | Write, 6 a batch | First proof | Proof again | Check a record | Check an absence |
|---|--:|--:|--:|--:|--:|--:|
| **Ours** | 31.6 / 34.4 | 234 / 254 | 42.9 / 49 | 6.43 / 8.48 | 466 / 489 | 466 / 490 |
| PST proof tree | 53.7 / 58 | 84.7 / 92.3 | 20.3 / 23.9 | 4.46 / 7.36 | 1,256 / 1,351 | 1,259 / 1,344 |
| Flat KZG | 15.6 / 16.9 | 23.9 / 24.9 | 4,320 / 4,648 | 6.44 / 8.79 | 416 / 451 | 418 / 445 |
| Verkle | 100 / 112 | 125 / 133 | 42,082 / 45,211 | 42,280 / 45,034 | 8,799 / 9,449 | 8,674 / 9,129 |
| Lattice hash | 3.19 / 3.51 | 5.03 / 5.98 | 1,323 / 1,561 | 1,160 / 1,702 | 427,626 / 477,382 | 427,673 / 464,929 |
| Binary hash tree | 8.94 / 9.68 | 12.7 / 14 | 3.14 / 3.85 | 0.347 / 0.625 | 4.08 / 4.23 | 3.08 / 3.18 |
| IAVL, ICS-23 | 16.3 / 18.4 | 20 / 23.7 | 12.7 / 15.3 | 5.66 / 10.8 | 12.6 / 14.4 | 23.3 / 26.3 |

A write's cost is for one record on one copy, up to a new root with all proofs ready to ask for. A hot shard's batch
has about 500 writes, and an ordinary shard's about 6. Ours includes a primary's check of its own terms, one
multi-pairing for each batch, which no rival makes. A node that leads many shards shares that check among them; this
column shows a node that leads one. "First proof" is the mean of up to 64 record proofs after a batch, and "again"
repeats them.

## Size

| Scheme | Record bytes | Absence bytes | Memory, MB | Setup for a shard, MB | Whole setup, MB | Shards add up | Proof reaches |
|---|--:|--:|--:|--:|--:|--:|--:|
| **Ours** | 411 | 472 | 34.9 | 2.1 | 25,773 | yes | registry |
| PST proof tree | 989 | 1,052 | 27.4 | 3.93 | 4,295 | yes | registry |
| Flat KZG | 222 | 285 | 22.9 | 0.262 | 0.262 | no | shard |
| Verkle | 708 | 645 | 3,239 | 0 | 0 | no | shard |
| Lattice hash | 23,621,568 | 23,621,568 | 51 | 0 | 0 | yes | shard |
| Binary hash tree | 622 | 663 | 70.3 | 0 | 0 | no | shard |
| IAVL, ICS-23 | 865 | 1,865 | 152 | 0 | 0 | no | shard |

Proof bytes leave out the key and value. A proof that reaches only its shard's root needs more to reach a
registry's: a hash tree over 8,192 shards adds 416 bytes. Memory is the live heap without keys and values, and for
ours includes the sealers' top levels. Setups are trusted, and are counted at 64 bytes a point. Ours is for 12,288
shard numbers and PST's for 8,192. Each "yes" is tested by adding separately computed commitments.

## The rivals

| Scheme | What runs | Vector instructions |
|---|---|---|
| Ours | The product's prover, top levels and verifier | Our AVX-512 kernels for curve sums, pairings and page hashes |
| PST proof tree | Multilinear commitment with a tree of proofs, as in Hyperproofs: 25 levels on BN254, over our pages | The same kernels |
| Flat KZG | One polynomial for the shard on BN254, over our pages, opened on demand and cached until the next batch | The same kernels |
| Verkle | go-verkle 0.2.2 with hashed keys, one key a proof | Plain library calls |
| Lattice hash | LtHash, 1,024 lanes of 16 bits. It cannot open one record, so its proof is the whole shard | The BLAKE3 library's |
| Binary hash tree | A SHA-256 Patricia tree with a leaf for each record | Plain library calls, one hash at a time |
| IAVL, ICS-23 | cosmos/iavl 1.2.9 and ics23 0.11.0, with no version saved | Plain library calls |

Only ours proves that the shard owns the key. The rivals have no range proofs here, though PST, KZG, the hash tree
and IAVL could. Our page hashes have 26 bytes, to match the curve's strength of about 100 bits; the hash trees keep
all 32, and are stronger for it. Verkle's figures are those of one library, which gives each leaf room for 256 values
and is built for one proof of many keys.

## Radices and page sizes

| Radices, top / lower | Records a page | Write, 500 a batch | First proof | Check a record | Check a range | Record bytes | Range bytes | Memory, MB | Whole setup, MB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 32,24,16 / 16,16,16 (default) | 89 | 31.6 / 34.4 | 42.9 / 49 | 466 / 489 | 632 / 664 | 411 | 676 | 34.9 | 25,773 |
| 32,24,16 / 4,32,32 | 89 | 32.5 / 34.2 | 52.4 / 55.6 | 473 / 486 | 624 / 648 | 411 | 675 | 34.9 | 25,773 |
| 16,12,8,8 / 8,8,8,8 | 89 | 33.9 / 38.2 | 36.3 / 45.4 | 659 / 692 | 817 / 862 | 475 | 744 | 38.3 | 32,216 |
| 32,24,16 / 32,32 | 357 | 47.1 / 50.4 | 76 / 84.3 | 462 / 485 | 569 / 606 | 433 | 641 | 32.5 | 5,640 |
| 32,24,16 / 16,32,32 | 22 | 26.1 / 29.2 | 52.1 / 84.3 | 465 / 498 | 664 / 700 | 359 | 887 | 42.6 | 103,082 |

## Without vector instructions

| Scheme | Build | Write, 500 a batch | Write, 6 a batch | First proof | Check a record |
|---|--:|--:|--:|--:|--:|
| **Ours** | no AVX-512 | 89.7 / 123 | 361 / 442 | 112 / 142 | 676 / 737 |
| PST proof tree | no AVX-512 | 188 / 206 | 348 / 373 | 42.5 / 48.9 | 1,433 / 1,728 |
| Flat KZG | no AVX-512 | 35.3 / 38.6 | 43.6 / 49.7 | 14,518 / 17,042 | 361 / 402 |
| Verkle | no AVX-512 | 100 / 108 | 123 / 135 | 41,877 / 46,283 | 8,904 / 10,221 |
| Lattice hash | no AVX-512 | 3.03 / 3.82 | 4.86 / 6.93 | 1,243 / 1,776 | 426,263 / 557,051 |
| Binary hash tree | no AVX-512 | 8.28 / 9.63 | 12.1 / 14 | 2.75 / 3.42 | 4.05 / 4.3 |
| IAVL, ICS-23 | no AVX-512 | 14.6 / 18.1 | 18.2 / 23.4 | 11.7 / 14 | 12.9 / 14.2 |
| **Ours** | `purego` | 205 / 240 | 624 / 716 | 228 / 340 | 1,134 / 1,172 |
| PST proof tree | `purego` | 388 / 404 | 717 / 760 | 92.1 / 108 | 2,411 / 2,740 |
| Flat KZG | `purego` | 90.6 / 111 | 108 / 134 | 27,247 / 29,933 | 617 / 761 |
| Verkle | `purego` | 119 / 138 | 148 / 188 | 51,053 / 58,855 | 10,512 / 11,629 |
| Lattice hash | `purego` | 3.98 / 4.5 | 6.11 / 7.93 | 1,189 / 1,516 | 453,348 / 473,367 |
| Binary hash tree | `purego` | 13.8 / 15.4 | 20.1 / 21.3 | 3.21 / 3.71 | 12.5 / 13.5 |
| IAVL, ICS-23 | `purego` | 23.5 / 24.9 | 28.5 / 33.9 | 13.3 / 15.5 | 22 / 24.5 |

The first build turns off our kernels, which PST and KZG share, and is the fair one beside the plain library calls.
The Go runtime warns that it does not know `avx512ifma`; the package that selects the kernels does. `purego` also
turns off gnark-crypto's field assembly and Go's SHA-256 assembly, so it slows the hash trees too.

## etcd

etcd proves nothing, so it shows what replication and storage alone cost. The command starts three members on one
machine, preloads a million records, and sends the registry load's writes from the generator that `bench` uses:
32-byte keys, incompressible values averaging 200 bytes, 70% inserts, 25% Zipf updates and 5% deletes.

```sh
cd research/etcd
GOMAXPROCS=2 GOGC=400 go run . -etcd /path/to/etcd -rounds 1
```

| Three runs each, in turns, on the machine above | Writes a second | For each server CPU-second |
|---|--:|--:|
| etcd, single writes from 1,000 clients | 22,812, 22,866, 20,061 | 6,121, 6,129, 5,545 |
| etcd, transactions of 128 from 64 clients | 81,058, 79,439, 55,433 | 19,585, 18,845, 12,578 |
| Shardroot, [the registry load](one-machine.md#the-registry-load) | 88,774, 88,789, 88,785 | 6,939, 6,640, 5,518 |

Our writes travel in batches, so the second row is the fair one: by the medians, **etcd does 2.8 times our writes for
each CPU-second**. Both have fsync on. etcd is spared TLS, reads, compaction and nineteen twentieths of the records, gets
every request at its leader, and runs for 8 s in a closed loop. We count only sealed writes, and pay for 25,000 proofs a second too.

It is etcd 3.7.4, built from its Go module. The two variables favour it: they about doubled its writes for each CPU-second on a
crowded machine. They also hold each member to two cores, so its rates are not its peak.
