# Signature checks: comb tables and vector lanes

The problem: a profile of `f8b9345` at 61 nodes and 3,000 bulletins/s had 45% of all processor time in Ed25519 checks. Each node verifies
about 41 votes and 60 entries for each block, with the batch equation of `curve25519-voi`, at about 17 µs a signature.

**Decision.** `internal/ed25519x8` computes `[S]B - [k]A` for eight signatures at once, one in each lane of AVX-512 IFMA, from comb tables of
the base point and of each key, and compares the result with `R`. [A second step](#without-ifma) runs the same formulas on AVX2 and on the
library's field arithmetic, and deletes the batch equation. The sections before it describe the first step.

All figures are from one virtual machine with 32 processors (AMD EPYC, family 26), which other work kept at a load of 12 to 90.
*Best* is the fastest of 300 or more short timings with warm caches, and stands in for an idle core. *Loaded* is the processor time of the median
of 61 processes (32 for 1,000 members) that run this at once, for each of three alternating runs:

```sh
go test ./evidence -run '^$' -bench 'VerifySignatures/members=61/signatures=101' -cpu 1
```

| Cost | Before | After |
| --- | --- | --- |
| A signature in a block at 61 members, best | 12 µs | 1.9 µs |
| The same, loaded | 18.7, 17.0, 17.4 µs | 4.4, 4.2, 4.2 µs |
| A vote of 667 at 1,000 members, loaded, one run | 14.4 µs | 5.4 µs |
| A call with one signature, best | 25 µs | 12 to 16 µs |
| Finding 1 invalid vote of 41, best | 1.5 ms | 0.15 ms |
| Finding 20 invalid votes of 41, best | 1.5 ms | 0.75 ms |
| 41 votes, of which 20 have a small-order component in `R`, best | 0.49 ms | 0.27 ms |

The effect on a whole cluster could not be measured there. Three alternating pairs of 10 s runs at 61 nodes all passed, but other work saturated
the machine (a load of 44 to 56): the p50 was 292, 273 and 340 ms with the batch equation and 231, 125 and 273 ms with the vector verifier, on 16 to 20 cores for both.

## Roofline

The batch equation cannot get much cheaper. `R` is new each time, so it costs a square root and a product by a 128-bit weight, which no table helps.
Computing `R` and comparing it needs neither: both products have a fixed point, and one inversion serves the whole call.

With 8 rows and 2 combs that is 64 additions of 7 multiplications and 15 doublings of 8, so 568 multiplications. One multiplication of eight lanes has
56 multiplier instructions, and a loop of independent ones runs at 0.155 ns each. That gives 0.62 µs a signature. The library's SHA-512 of two
blocks adds 0.35 µs, so **the floor is 1.0 µs, and the code is at 1.9**. Four independent multiplications take 9.8 ns each against a floor of 8.7,
but a point addition takes 96 ns against 61, because its steps depend on each other. In a profile under load, point arithmetic is 37%,
table reads 9%, hashing, scalar reduction and digits 39%, and normalization and the rest 15%. Of the 39, 9 are a copy of the message,
probably a cache miss on the benchmark's stored blocks. No single part has a large gain left.

Load doubles the cost of the vector code and adds only half to that of the library. The probable causes are sibling threads that share the multipliers,
and tables that leave the cache. The two were not separated.

## Options

| Option | Result | Kept |
| --- | --- | --- |
| One comb of 8 rows, 16 KiB a key (`9635c81`) | 4.3, 4.3, 4.2 µs loaded; 2.1 best | no |
| Two combs, 32 KiB | 3.9, 3.8, 3.8 µs in the same runs | **yes** |
| Four combs, 64 KiB (`808287a`, with `COMBS=4`) | 3.9, 4.1, 4.0 µs, although it has 11% fewer multiplications. A table takes twice as long to build. | no |
| At 1,000 members, one comb of 8, 7, 6 and 5 rows (`808287a`, with `ROWS`) | 4.6, 4.9, 5.4 and 5.9 µs, for 16, 8, 4 and 2 MiB a node | no |
| At 1,000 members, two combs of 5 rows | 5.4 µs for 4 MiB, in a later run | **yes** |
| Constants in registers, not in broadcast operands | Within the noise | no |
| One accumulator for the low and high halves of a column, which saves 10 additions | 4.4, 4.1, 4.1 µs against 4.4, 4.2, 4.2 | no |
| No `VZEROUPPER` | Within the noise, and Intel processors need it | no |

The first version gave every key 16 KiB. With 1,000 nodes on one machine that is 16 GB, so the row count now follows the number of keys.
A table is built on its key's first use, in 0.15 ms at 8 rows. The library's tables are now lazy too, so loading a roster of 1,000 allocates 1.4 MB, not 4.4.
It still takes 60 to 80 ms, for the check that each of its 2,000 keys has prime order.

Estimated and not built:

- **Whole point formulas in assembly**, with squarings and fewer carries: about a tenth. The formulas are now 20 lines of Go over three
  generated functions, and each function is tested by itself.
- **SHA-512 in eight lanes**: about an eighth, for a second hash implementation.

## Without IFMA

On hosts without IFMA (AMD family 25, which has AVX2 and no AVX-512), the batch equation took 39% of a loaded group's busy time.

The point formulas are now generic over three functions, which have three backends: IFMA with 8 lanes, AVX2 with 4 lanes of ten 25.5-bit limbs, and `filippo.io/edwards25519/field`
with one. No library offers AVX2 arithmetic across signatures: that of `curve25519-voi` is internal, and spends its lanes on the four coordinates of one point.

The table has the thread's processor time in µs a signature, before → after, on the machine above at a load of 20. `GODEBUG=cpu.avx512ifma=off`, and `cpu.avx2=off` too, selected the backend, so
**no real processor without IFMA was measured**. Both versions alternated in one process, and a cell is the median of three such runs. The host's speed varied by a factor of two between cells,
so only the ratio within a cell is reliable. *Cold* follows a pass over 64 MiB. `BenchmarkVerifySignatures` has the same cases.

| Signatures in a call | IFMA, warm | Cold | AVX2, warm | Cold | Portable, warm | Cold |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 22 → 14 | 52 → 44 | 46 → 20 | 91 → 52 | 71 → 30 | 108 → 56 |
| 8 | 2.8 → 2.9 | 10 → 10 | 24 → 8.3 | 30 → 13 | 28 → 17 | 45 → 26 |
| 41 | 2.7 → 2.7 | 5.0 → 5.2 | 21 → 8.5 | 17 → 7.5 | 19 → 14 | 23 → 16 |
| 64 | 2.1 → 2.1 | 4.8 → 4.7 | 12 → 4.8 | 14 → 6.0 | 18 → 14 | 32 → 24 |
| 667, of 1,000 members | 2.8 → 2.7 | 3.1 → 3.2 | 15 → 11 | 19 → 13 | 27 → 32 | 24 → 32 |

The one loss is the portable backend at 1,000 members, whose small key tables need more additions, while the batch equation gains with size. It did not justify keeping a second algorithm.

With 61 nodes at 3,000 bulletins/s on AVX2, three alternating pairs of 8 s had 34, 31 and 29% of the nodes' processor time in checks before, and 23, 21 and 17% after. The p50 was 191, 289 and 366 ms before, and 84, 106 and 366 after.
Other work kept the load at 38 to 97, and the third run of the old version refused 599 publishes. The share falls less than the cost, because a relay that is faster sends more blocks.

### Roofline of each backend

With a base table of 11 rows, a check has 56 additions and 15 doublings of 7 multiplications each, so 497, and 0.32 µs of SHA-512.

| Backend | One multiplication | Floor | Best, in a call of 41 |
| --- | --- | --- | --- |
| IFMA | 8.7 ns for 8 lanes | 0.9 µs | 1.8 µs |
| AVX2 | 244 instructions, so 19 ns for 4 lanes on four pipes at 3.2 GHz. Sums and table reads add 0.26 µs a check | 2.9 µs | 4.2 µs |
| Portable | 12.5 ns | 6.5 µs | 10.0 µs |

In the cluster's profile with AVX2, multiplications were 58% of the checks' time, table reads 10% and SHA-512 6%. With IFMA they were 29, 17 and 13%.

### Options of the second step

The first rows give µs a signature for the points alone, in calls of 41, with the shapes alternating in one process. Warm and cold were timed at different speeds of the host.

| Rows of the base's and of a key's table | KiB, base and key | IFMA, warm / cold | AVX2 | Portable | Kept |
| --- | --- | --- | --- | --- | --- |
| 8, 8 | 32, 32 | 1.37 / 3.9 | 4.04 / 9.4 | 11.6 / 31 | no |
| 10, 8 | 128, 32 | 1.27 / 3.8 | 3.78 / 8.7 | 9.8 / 31 | no |
| 11, 8 | 256, 32 | 1.23 / 3.8 | 3.65 / 8.7 | 9.5 / 31 | **yes** |
| 13, 8 | 1,024, 32 | 1.22 / 4.0 | 3.51 / 8.8 | 9.7 / 31 | no |
| 11, 7 | 256, 16 | 1.40 / 3.8 | 4.16 / 9.2 | 11.1 / 33 | no |
| 10, 10 | 128, 128 | 1.29 / 4.2 | 3.51 / 9.0 | 12.3 / 31 | no |
| 11, 11 | 256, 256 | 1.27 / 4.2 | 3.33 / 8.7 | 12.2 / 31 | no |

| Option | Result | Kept |
| --- | --- | --- |
| At 1,000 members, key tables of 5, 6 and 7 rows | 6.2, 5.2 and 5.0 µs with AVX2, for 4, 8 and 16 MiB a node | 5 rows |
| A short group gives each equation 2 or 4 lanes, one for each comb | A single check with IFMA: 7.3 against 10.9 µs, best. It also serves the 41st vote | **yes** |
| Only the large base table | Its 12 steps cannot share a slot with a key's 16, so a single cold check took 19.6 against 15.4 µs | no: short groups have a base table of the keys' shape |
| The portable backend copies a product's entries first, as a prefetch | Together with the larger base table, a cold call of 41 fell from 35 µs a signature to 18 to 28 | **yes** |
| The range check and the reduction of `curve25519-voi` for the scalars | 132 against 180 ns | **yes** |
| Direct calls, in a copy of the formulas for each backend | 1 to 3% of the point arithmetic | no |
| Other orders of an addition's multiplications | Within the noise | no |
| Inversion by `math/big` | 1.3 against 2.5 µs a call, but it allocates | no |
| SHA-512 in 8 lanes | Not built: at most 2% of a node's time, for a second hash implementation | no |
| Signing from vector tables, in constant time | Not built: signing is 1.4 to 1.9% of a node's time, and the secret would enter new assembly | no |

Wrong guesses:

- The larger base table was expected to speed up IFMA by a tenth. In calls of 8 or more it only pays for the generic code: wider digits, at 0.14 µs a check, and indirect calls.
- The portable formulas were estimated at 8 µs. The library's sums also propagate carries, and Go has no prefetch instruction.
- The time rounds' signatures were thought to matter in an idle group. [They take 3%](periodic-traffic.md#where-an-idle-group-spends-its-time).

## One acceptance rule

A signature is accepted if `S` is canonical, and `R` is the canonical encoding of the computed point plus one of the eight points of small order.
That is the cofactored equation. The scalars are taken modulo `L`, which is right because a roster's keys have prime order.

A faulty member can make a valid signature mismatch, by adding a small-order point to `R`. The first step decoded such an `R`, for 9 µs, and gave every rejection to the library.
Now the verifier encodes the eight candidates. Adding a point of order 4 takes `(x, y)` to `(iy, ix)`, so four candidates need no inversion, and the other four share one with the whole call.
The library confirms only the first rejection of a call. So a defect that rejects still cannot fail a valid certificate.

| 41 votes, best, in µs | AVX2, before | After | IFMA, after |
| --- | --- | --- | --- |
| All honest | 493 | 172 | 74 |
| 20 with a small-order component in `R` | 493 | 184 | 86 |
| Finding 1 invalid vote | 1,566 | 200 | 101 |
| Finding 20 | 1,562 | 211 | 112 |

The tests compare the vector functions with `math/big` on limbs at the carry boundaries and at the stated bounds, the products with `filippo.io/edwards25519` on boundary scalars for each row count and
each split of the lanes, and every backend's verdicts with the library on crafted signatures. Three fuzzers do the same, and ran for 125,000 to 290,000 inputs each without a difference.
A backend that the processor lacks is not tested.

## Signing and the payload check stay as they were

**Signing** takes 11 to 13 µs with `curve25519-voi`, and 18 to 23 µs with `crypto/ed25519`. Keeping the expanded key would save one SHA-512 block, under 2%.
A node signs one or two messages a block. The combs must not sign: their memory accesses depend on the scalar.

**The payload check** takes 500 ns for a bulletin with a body of 100 bytes, of which parsing and validation are 155. Its six SHA-256 blocks
set a floor of 230 ns with the SHA instructions. That is 0.15% of a core at 3,000 bulletins/s, and 5% at 100,000. Hashing short bodies from a stack buffer
and joining errors only after a failure gained nothing measurable. SHA-256 in 16 lanes might halve the cost, which does not pay for a second hash implementation.
