# Finding a table's lines before a thread needs them

[Lent lines](lent-lines.md) pay only if a thread asks for hundreds at once. [Interpreted](interpreter.md), an address in jellyfish costs 40 us, and the prototype showed that
the targets need 3. This page is the thread's side: the check in translated code, the *scout* that lists lines, and the rule for when to borrow.

Unless said otherwise, a figure is one run on three nodes of one core, 200 us apart and spread, on a busy host. Those show large changes only.

## The check

An instruction that borrows looks its line up in its thread's table, in about 25 instructions that change no flag. If the line is absent it calls the runtime. That takes three cheap
system calls and no signal. An operand that lies in two lines runs on a copy, which is stored only if the thread still has both.

I first ended that copy with `ud2`, as split pages did. A virtual machine intercepts that instruction, and it took 18% of all CPU time in `buckets spinlocks`, where one bucket in
eight straddles. With a call, updates went from 301,000 a second to 598,000.

## The scout

| Design | Verdict |
|---|---|
| The interpreter | 21 to 28 ns an instruction. It stays for pages, where knowing what is unknown matters more than speed |
| A first prototype: a look-up of each line, without flags | 17 added instructions an access, and a miss for each line of the stack. It was wrong across lines, and ran on the guest's stack pointer, which a worker's signals cannot allow |
| **A look-up of each page, where the flags are dead** | Built. Eight added instructions. Loads go to the page itself, and a page that is stored to is copied. Only absent pages go by lines |

The guest's `rsp`, `r10` and `r11` stay in memory, so the check spills nothing. What cannot be compiled goes to the interpreter, one instruction at a time.
An absent line reads as zeroes, which to a hash table is an empty slot. jellyfish then gets 208 lines a stall, ABySS 430, and `count` 380.
In a profile of jellyfish, the scout's Rust took 10% of the CPU time, and all generated and native code 9%. That is at most 1.7 us a k-mer, with the thread's own work.

The fuzzer runs random programs in the scout and in the exact interpreter, and compares registers, a sum of memory and the lines listed. One in ten is not checked to be runnable, and must only do no harm.
356,000 programs with 16 MB of code agreed, on one Intel CPU. It found nothing.

It could not have found the one bug that we met. A split page was shown to the scout as readable, so its load trapped. ABySS's globals share a page that is split
after some seconds, and from then on its lists had 4 lines in place of 512. A dead end is silent, so look at `lines_lent` over `line_misses` first.

## When to borrow

The head of `crates/policy/src/tables/mod.rs` has the rule. My first form of it took one sample, one look and one node's word. These were wrong:

| Guess | What happened | Now |
|---|---|---|
| An area's span is its size | Threads' heaps lie 256 MiB apart, so minimap2's index and a shuffle were taken for tables that no node could copy. minimap2 made no progress for 100 s | The span is believed only of a node that is filling, and two looks must agree |
| Each node will find the table by itself | Only 8 of 32 did, and the rest kept making its pages whole | Nodes tell each other |
| An area that fits a node is a table too, once it has been written and missed for 2 s | On 32 machines the stand-in's graph of 1.2 GB was lent, at 11 lines a miss. Its last phase had not ended after 55 s, against 11 s with pages | Only an area whose touched extents are too large for a node |
| A table has 16 MiB or more | SKESA has 1.7 MB of byte locks beside its Bloom filter. Visits to them made the filter's pages whole: 0.2 million lines were lent in 40 s | An array that is written beside a table is one too: 8.2 million, and the phase ended after 30 s |
| A page that is present was not missed | Running ahead for pages had just fetched all 64 that the look saw. `buckets probing` made 78,000 updates a second or 1.2 million, by luck | Such pages count as missing: 1.4 million, twice |

The last holds only for stores to an area that is too large to copy, since racon's and hifiasm's objects are fetched ahead in the same way and should stay whole. So `buckets stripes`, whose
table starts untouched, is still found only by luck: 3,000 to 43,000 updates a second.

## How far to look

A list has room for six times as many lines as the thread has been using, up to 512. In a walk that falls to one, and the scout then runs at only one miss in 32.

With skewed keys, long lists make threads want the same lines. With 32 threads, 1 ms apart, in thousands of updates a second:

| | `repeats` | `zipf` |
|---|--:|--:|
| Lists of 512; a visited line stays at its keeper until another displaces it | 772 | 87 |
| Lists cut to about 8 refused lines | 846 | 98 |
| Lists of 512; a line stays only if it is visited again within one loan's time | 802 | 83 |
| **Both** | **855** | **108** |
| Both, with 4 or 16 refused lines | 872; 844 | 108; 109 |
| Both, with a quarter or three times that time | 860; 848 | 110; 105 |

## On four nodes of 8 cores

A quiet host, 200 us, a table of 1 GiB and nodes of 512 MiB, 32 threads, and 256 for the walk. Thousands a second: median (range) of three runs of 3 s. The rows were not timed in turn with all others.

| | `count` | `walk` |
|---|--:|--:|
| `659e4096`, spread | 36 (33-37) | |
| Lines and the scout, spread (`ca47876a`) | 2,884 (2,714-3,022) | 216 (205-238) |
| The slow link delivers several peers' messages at once (`8662edc0`) | 5,105 (4,977-5,312) | 270 (261-289) |
| Keepers prefetch and use hash maps; no scout in a walk; default placement | 5,694 (5,684-6,211) | 226 (211-232) |

**The second step mends our model of a network, and is no gain on a real one.** `--link-delay` had one lock for all of a node's delayed messages, so a node of 8 cores did no more than
one of a single core. Real connections were always read side by side. That commit has visits to hot lines too.

The third step doubled both on three single cores, from 1.0 to 2.2 million and from 90,000 to 183,000. On 8 cores it gains little, so CPU time is not the limit there.

**The walk misses its target of 500,000.** A node of one core makes 50,000 misses a second, and so does a node of 8. There the median miss takes 0.5 ms and the mean 1.1. Two nodes
of one core made 209,000 with no delay, and a second core for one of them added 4%. Each miss is a sleep and a wake-up through the node's one scheduler. I suspect that, but have not profiled 8 cores.
Service cores are not the cause: with none it made 153,000, with two 193,000, and by the usual rule 204,000.

## Beside the release

The same nodes with default options, `75158aa1` and `659e4096` in turn. Lines were then on by default; they now need `--lines auto`, since the rule still found false tables. Thousands a second. In the third run of `75158aa1` our cores waited 206 s for the host's, against 2 s in the others.

| | Native, 32 cores: median | `659e4096` | `75158aa1` | Target |
|---|--:|---|---|--:|
| `count` | 438,000 | 58, 47, 65 | 5,432, 5,193, 4,086 | 3,000 |
| `lookup` | 493,000 | 95, 74, 93 | 6,791, 4,866, 3,550 | 3,000 |
| `count`, `repeats` | 419,000 | 60, 60, 47 | 1,700, 2,048, 942 | 1,500 |
| `count`, `zipf` | 372,000 | 88, 73, 85 | 401, 359, 162 | 300 |
| `walk` | 145,000 | 59, 61, 73 | **226, 204, 133** | 500 |
| jellyfish, k-mers | 72,000 | 60, 35, 52 | **1,058, 1,244, 639** | 30 times |
| ABySS, k-mers | 11,800 | not run | 518, and twice stopped at 35 s | 30 times |

The release ran for 0.5 s and on 200,000 k-mers, against 3 s and 5 million. jellyfish gains 20 times. It did not gain from the second step above, so its limit is probably its one reader, which hands out 4 KB at a time.

ABySS's one load took 27 s, so the limit was too tight. Its threads take large batches, and that input had work for about ten. On three single cores and 200,000 k-mers, the release loaded 4,000 a second and lines 51,000.
