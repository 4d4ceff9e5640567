# Running the instructions that touch a split page

## The problem

A page that is falsely shared can be owned in parts of 8 bytes, each with its own permission. The CPU checks permissions only
for whole pages, so a split page has to be absent, and something else has to check each access to it. [Delegation](delegation.md) did that
with a trap and an emulator. A trap costs about 3 microseconds, and hifiasm makes a seventh of its accesses to one array of per-thread
records, from about 1,800 instructions. So the check had to be inline, in a closed binary, without the program being able to tell.

This page is about the instructions. When pages are split, and how their parts move, is a separate decision.

## How it was measured

The host was shared and heavily loaded, and two native runs side by side differed by up to 40%. So all variants of a program were run
at the same time **on one core**, with one thread each, and their CPU times compared. Noise then hits them alike, and the ratios repeated to
within about 3%. Each run took 5 to 13 CPU-seconds, which includes the time to translate, and every answer was checked. The CPU was an Intel
Xeon with AVX-512. Nothing here was timed on AMD.

## A code cache, or patches in place

There are two ways to put a check in front of an instruction. One can overwrite the instruction with a jump to a trampoline, as E9Patch
does, and leave all other code alone. Or one can run the thread in a private copy of its code, as DynamoRIO does, and pay on every
return and indirect branch. We built the cache, and then a prototype of patching (commit 3b0d3df, with a fix in 2dccbc5). Both put the very same check on the same
seventh of the instructions that have a memory operand and do not use the stack pointer. Each figure is a ratio to the same set-up with no checks, as the range of three runs.

| | hifiasm | minimap2 -c | bwa mem | bowtie2 |
|---|--:|--:|--:|--:|
| Patched in place, a seventh checked | 1.14 | 1.18 to 1.20 | 1.26 to 1.28 | 1.48 to 1.49 |
| Code cache, a seventh checked | 1.10 to 1.11 | 1.26 to 1.27 | 1.25 to 1.27 | 1.42 to 1.44 |
| Code cache, nothing checked | 1.01 | 1.09 to 1.10 | 1.08 to 1.09 | 1.11 |
| Code cache, everything checked (one run) | 2.9 | 4.3 | 3.5 | 4.9 |
| Code cache, with hifiasm's array of records really split | 1.14 to 1.15 | | | |

The two are about equally fast, although the comparison favours patching: it left the C library alone, and skipped 3 to 8% of the sites. What the cache loses on
returns, patching loses on two jumps for each check. Everything else speaks for the cache.

- A jump is 5 bytes long, and in hifiasm, bwa and minimap2 only about 30% of the sites were as long as that. The others have to take their neighbours along,
  which is wrong if an indirect branch leads to a neighbour, and a closed binary does not say where those lead.
- A patch can be read by the program, and has to be kept out of the copies of the code page that other nodes and checkpoints get.
- A patch slows every thread of the node, for good. A thread can leave the cache when it stops using split pages.

## The design

**Instructions get their check when they first fault.** A check that fails simply uses the original address, where the page is absent. So a miss, a
first touch and a stale copy of the code all end in the same ordinary page fault, and no list of instructions has to be complete.

**The check changes no flags.** Most translators find out which flags and registers are dead, and ruin those. But a kick can come at any instruction, and a signal
handler or a checkpoint would then see the damage. So the check is made of `lea`, `mov`, `rorx`, `not` and `jrcxz`, and saves its two registers in memory
that it reaches through GS. It is 16 instructions, and takes 2 ns in a tight loop. Permissions are stored as a byte for each *byte*, at a fixed distance from the data,
so that one load tests an access of any alignment.

**Every translation has one instruction that commits it.** A table says, for each host instruction, which guest instruction is next and which registers are saved
elsewhere. A trap is turned into the guest's own state with one look-up, and a thread can come back at any instruction. A kick took 1.5 microseconds in translated
code and 2.0 in native code, in one run each, which is to say that the difference is lost in the noise.

**Revocation uses a hazard pointer and a signal, not a restartable sequence.** A thread may lose its core between a check and its access. Restartable sequences solve that, but
glibc owns the thread's registration, each check needs a descriptor and an abort handler, and a sequence cannot be single-stepped, which our tests depend on. Instead a check first stores its address.
A revocation clears the permission, signals the threads whose stored address is near, and calls `membarrier`. A thread with a signal pending runs no further instruction, and
the signal rolls it back, so nobody waits for a thread that has no core. With seven threads in translated code the median revocation took 31 microseconds, or 48 if one of them was using the part. With none it takes 0.1.

**A thread stays native if it touches split pages only now and then.** At first any fault sent a thread into the cache until the next review, 20 ms later. minimap2 takes a task from a split counter every few
milliseconds, so it would have paid its 9% all the time to save a few faults. Now a thread runs just the one instruction translated, unless it has faulted 16 times within 0.8 ms.

**Rare instructions have no check.** An operand that lies in two pages is copied to a buffer, and the instruction is run on that. `movs` and `stos` are done by the runtime, since a check for each element would ruin the same
instruction's long copies. The rest ask for the page to be joined: `xsave`, gathers, non-temporal stores, string comparisons, locked or masked accesses across pages, and anything in writable code. In
spread runs on four nodes, hifiasm made about 9,000 string moves on split pages, racon 138 accesses across pages, and none of hifiasm, minimap2, bowtie2 and racon ever needed a page joined.

**Only code that is not writable is translated.** It can change only after its protection has changed or its page has left the node. The window knows of both, and drops the whole cache.

## What did not help

All of these were timed in the same way, three times each.

| Idea | Result |
|---|---|
| Returns are the main cost, so shorten their look-up from 17 instructions to 12 | Under 1% on all four programs. It was kept, since it is no more code |
| Align loops again where the compiler had | Nothing |
| Each saved register is a chain of stores and loads, so take turns among several, and use a load's own destination | Nothing, or 2 to 3% with everything checked |
| Put the cache in huge pages | 3% on bowtie2 and about 1% on the others. It was kept, since it is one call |
| Copy read-only operands into the cache (commit b923f0b) | minimap2 went from 1.10 to 1.04, and the other three did not change, so it was removed |

Our guess had been that returns would matter most. In minimap2 the cost is its vector loops' constants, which are addressed relative to the instruction. The cache
lies outside the guest's addresses, too far away for that, so each such operand takes three more instructions. If minimap2 comes to spend its time in translated code, that last
commit is the cure.

A loop that does nothing but call a function which increments a counter is the worst case (`hot-page counters`, with no work). On half of a shared host, in three runs, one native thread made 390 to 400 million
increments a second, and one thread on each of four nodes made 110 to 145 million each. Four native cores made 550 to 640 million in all, and four nodes of four cores 570 to 890 million. **That is far from the
threefold gain that we wanted.** By our count the loop has 14 stores where natively it has 3, and probably they queue behind the one to the counters' cache line, which the node's cores still fight over. We did not measure that.

The next idea, for this and for hifiasm's 14%, is to keep registers spilled across several instructions, and to check once for several accesses through the same register. It would end the rule that a thread can
enter at any instruction, and we have not tried it.

## How we know that it is right

- **Random instructions** run natively, and then translated on pages that are split at random, where the parts that the node lacks hold rubbish. The translation is stopped after every
  host instruction, and the registers, flags, vector state and memory must be exactly those from before or after. The last run had 900,000 cases, with misses in about 2,000 kinds of instruction; each test run has 12,000.
  It found three real differences, all at wild addresses. One through `rbp` raised `SIGSEGV` where the CPU raises `SIGBUS`, so such an instruction is now run again natively. That cure was incomplete for a push onto a split stack.
  And a bit string that is addressed relative to `eip` did not wrap at 4 GiB. Its other complaints were about the CPU, which itself leaves
  `enter`, `maskmovq`, `vcvtps2ph` and 10-byte stores partly done at a page fault.
- **Whole programs** run with `TESSELLATE_TRANSLATE=checked`. The 166 conformance guests passed on one node, spread, with churn and under recovery. The third-party suites on one node failed only where
  they are known to fail, and in two more cases: `tst-mutex9` fails without translation too, and `tst-mutex10` missed its time limit on the loaded host, and then took 115 s against 110 s untranslated.
  This mode does not follow a thread from a clock reading or from writable code until its next trap.
- With pages really split at random, the 168 guests of that time passed spread and with churn.
- **Twelve seeded bugs** are all caught. One, in overlapping string copies, survived until the fuzzer was taught to draw such copies.
  Running them also showed a test that failed now and then. The cause was a race: while code was losing its right to run, a thread asked for a page to be joined instead of faulting on the code.
- No test found that a clock reading on a split stack asked for the whole page. That was seen by reading the code, and now has a test.

## What a program can still tell

The x87 unit's note of its last instruction and operand can hold our addresses. A branch to an address that is not canonical faults at its target instead of at the branch.
