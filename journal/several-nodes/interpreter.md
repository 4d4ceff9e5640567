# One interpreter, which lets the CPU do the arithmetic

## The problem

A table that fits no node can be used only if a thread's accesses are found by the hundred, before it makes them. The
[first interpreter](prefetching.md) modelled about thirty integer instructions. In jellyfish it found 1.0 accesses a stall, that is,
nothing: a k-mer's slot is a matrix product in SSE registers. To run a critical section at the lock's node needs an interpreter too, and an exact one.

## Options

| Design | Verdict |
|---|---|
| Model more instructions in Rust | Reasoned only. There are over 3,000 forms, and each is a chance to be wrong in an exact run |
| Single-step the real CPU | Reasoned only. A trap costs microseconds |
| **A stub for each instruction** | Built. It loads the registers that the instruction uses, runs it on a copy of its operand, and stores what it wrote |
| Translate whole blocks | A prototype took a tenth of the time, but read unknowns as zeroes, and found 20 accesses a stall in MEGAHIT where stubs found 184. Left for later |

Rust does only addresses, plain moves, the stack, branches, strings and gathers. What is unknown is 126 bits, so one test says whether
an instruction can run. A masked store is run twice, over zeroes and over ones, and the bytes that agree are the ones that it writes.
A locked instruction is a load, its stub and a compare-and-swap.

**No instruction can harm the worker.** Only those of a list of extensions get a stub; x87, MMX and the machine's state are left out.
The guest's stack pointer is renamed, so that a signal always finds a real stack. The bit number of `bt` is masked in the stub. MXCSR is
swapped round floating point. Division, alignment and unmasked exceptions are not predicted: they trap, and the handler makes the stub return.

## What the fuzzer found

Each case is run exactly, natively, and with some inputs unknown and spoilt. These failed in the first two million:

| Failure | Cause |
|---|---|
| `vpsraq zmm11{k4}, zmm19, xmm11` lost its upper lanes | Ours. The stub loaded the register whole, and then its low part, which clears the rest |
| `rcl` of a byte by 9, 18 or 27 | The decoder says that it touches no flag. This CPU sets overflow, from the carry |
| `sgdt` and `sidt` had stubs | They are listed under an extension that otherwise only computes |
| `insertq` | It differed from the CPU, and I did not find out why. SSE4A is left out |
| A gather that faults half way | The test's mistake: the CPU reports the single step in place of the fault |

Then 2.7 million cases passed, of which 1.2 million ran to their end, in about 3,040 forms. **All of that was on one AMD CPU.**

## Each change by itself

`tessellate-foresee --every 100ms --samples 12 -- jellyfish count -m 31 -s 64M -t 1 -C -o /dev/null READS`, on reads of 100 bases.
It emulates one thread with the table's lines absent, and gives each stall one run ahead of up to 256 lines. It has no conflicts between threads.

| | Accesses a stall |
|---|--:|
| The first interpreter, in the prototype's harness | 1.0 |
| A loop over known values is left only after 1,500 fruitless instructions, and remembered as long | 54 to 58 |
| After 4,000, or when its counter says that it will take so many; still remembered | 163, then 55 |
| Judged afresh each time | 186 to 215 |
| **And left at once for as long as that leads to misses** | **201 to 219** |
| The row before that, with the vector registers unknown at the start | 196 |
| The same row, without a short second run at one stall in four, to learn the branches on the lines that came | 137, and 59% of lines used in place of 98% |

So the gate of 100 is passed. The worker starts with unknown vectors, and makes no second run: the pages that it has teach it.

**My wrong guess was that the instruction set was all that was missing.** The rule that makes the stand-in fast, to leave a loop that finds
nothing, throws away a hash. At 1,500 every run ended with its read, since the 30 bases before the next k-mer find nothing. And to remember
that a loop is long made the result depend on luck: one misjudged loop was lost for good.

An instruction took 30 ns at first, and 17 to 26 once the next one was guessed without a load, the set of unknowns was stored only when it
changed, and the step was inlined. Those three were timed only together, on a loaded host. A quiet one gave 21 to 28 ns. A bare indirect call takes 2.2 ns
there, and the stubs have a tenth of the time. The rest is dispatch and bookkeeping, so the next gain is one stub for a whole block.

## In the worker

Four spread nodes of 8 cores, 32 threads, on a quiet host; three runs each, in turn. "New" is the row "judged afresh", and has every other change
that was made since `659e4096`, too.

| | `659e4096` | New |
|---|---|---|
| jellyfish, 200 us apart: thousands of k-mers a second | 30.1, 29.6, 31.3 | 28.0, 31.1, 31.1 |
| `minimap2 -c`, seconds | 11.7, 12.6, 12.2 | 12.5, 11.1, 10.8 |
| The stand-in's `lean`, seconds | 4.5, 4.6, 4.5 | **8.0, 8.8, 7.3** |
| A miss, us | 96, 81, 90 | 84, 96, 93 |
| A scan, MB/s | 1,064, 789, 989 | 923, 908, 900 |

racon passed the limit of 20 s on both sides. Every run that ended had the right answer.

**jellyfish gains nothing while it moves pages.** It took 440,000 misses for 560,000 k-mers either way. Probably the rule of
trust rightly refuses pages that 32 threads take from each other; I did not trace it. With three threads on three nodes, one run took 11,700 misses for
140,000 k-mers, and still counted only 33,000 a second. The gain has to come from lines.

**The stand-in's loss was not explained, so we held the wiring back.** The new running ahead, and `tessellate-foresee`,
are in commit `31e3466e`. A likely cause was that a slice which is present is a loop over known values, and so took 16 turns or more in place of two.
The row in bold above is the remedy, and has not been timed on a quiet host. Another change since `659e4096` may be the cause instead. Three cores of a loaded host
could not tell: four nodes, 32 threads, 1 Mb, two runs each, and one on 2 Mb.

| | `659e4096` | Later, with the first interpreter | "Judged afresh" | With the remedy |
|---|---|---|---|---|
| Seconds | 13.4, 12.7; 21.6 | 11.6, 13.9; 27.3 | 15.9, 10.8; 21.9 | 13.8, 10.5 |
| Thousands of misses | 46, 49; 52 | 47, 56; 90 | 78, 46; 64 | 44, 43 |

**Later, on a quiet host, the loss was not the interpreter's.** Spread on four nodes of 8 cores, `659e4096` itself took 8.3 s. It takes 4.4 s with the default placement, so the first
comparison probably set a gathered run beside a spread one. Commit `ff73cfe1` is the wiring with the remedy. Beside its parent, in turn, three runs each, in seconds:

| | Parent | `ff73cfe1` |
|---|--:|--:|
| `standin-lean`, spread | 7.34 (7.18-7.69) | 7.78 (7.47-7.86) |
| `standin-lean` | 4.36 (4.26-4.58) | 4.50 (4.21-4.66) |
| `minimap2 -c` | 6.00 (5.93-6.07) | 6.07 (5.85-6.09) |
| racon | 7.27 (7.09-7.39) | 7.27 (6.54-7.62) |

The ranges overlap, and the worker now runs ahead with this interpreter.
