# Signature checks: comb tables and vector lanes

The problem: a profile of `f8b9345` at 61 nodes and 3,000 bulletins/s had 45% of all processor time in Ed25519 checks. Each node verifies
about 41 votes and 60 entries for each block, with the batch equation of `curve25519-voi`, at about 17 µs a signature.

**Decision.** `internal/ed25519x8` computes `[S]B - [k]A` for eight signatures at once, one in each lane of AVX-512 IFMA, from comb tables of
the base point and of each key, and compares the result with `R`. Other processors keep the batch equation and gain nothing.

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

- **The same tables without vector instructions.** `filippo.io/edwards25519` has no public mixed addition, so about 80 full additions would cost
  nearly as much as the batch equation. Point formulas on its field type might reach 8 µs, as a second copy of them.
- **Whole point formulas in assembly**, with squarings and fewer carries: about a tenth. The formulas are now 20 lines of Go over three
  generated functions, and each function is tested by itself.
- **SHA-512 in eight lanes**: about an eighth, for a second hash implementation.

## One acceptance rule

The vector verifier can only accept. The library checks whatever it does not accept, so a defect that rejects costs time and nothing else.
It accepts if `S` is canonical, and `R` is the canonical encoding of a point that differs from the computed one by a point of small order.
That is the cofactored equation. The scalars are taken modulo `L`, which is right because a roster's keys have prime order.

The first plan sent every mismatch of encodings to the library. A faulty member can make a valid signature mismatch, by adding a small-order point to `R`.
Twenty members would then cost every node 60 library checks a block, more than the old batch. So a mismatch first gets the cofactored comparison, for 9 µs.

The tests compare the field functions with `math/big` on limbs at the carry boundaries, the products with `filippo.io/edwards25519` on boundary scalars for each row count,
and both fast paths with the library on crafted signatures. Three fuzzers do the same, and ran for 280,000 to 500,000 inputs each without a difference.
On a processor without IFMA, the tests of the vector code are skipped.

## Signing and the payload check stay as they were

**Signing** takes 11 to 13 µs with `curve25519-voi`, and 18 to 23 µs with `crypto/ed25519`. Keeping the expanded key would save one SHA-512 block, under 2%.
A node signs one or two messages a block. The combs must not sign: their memory accesses depend on the scalar.

**The payload check** takes 500 ns for a bulletin with a body of 100 bytes, of which parsing and validation are 155. Its six SHA-256 blocks
set a floor of 230 ns with the SHA instructions. That is 0.15% of a core at 3,000 bulletins/s, and 5% at 100,000. Hashing short bodies from a stack buffer
and joining errors only after a failure gained nothing measurable. SHA-256 in 16 lanes might halve the cost, which does not pay for a second hash implementation.
