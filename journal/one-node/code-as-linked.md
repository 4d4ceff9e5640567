# A program's code reads as it was linked

## The problem

A small program that compares its own code in memory with its file, as licence checks do, printed "0 bytes differ" on Linux and another number on
several nodes. Nothing warned of it. Two mechanisms rewrote code as it was loaded.

- **The move of the jump slots.** A program calls a library through a *stub*, which jumps through a word of data, its *slot*. Unless the program was linked
  with `-z now`, the slots share a page with its first global variables. If one of those is a lock, [every store to it stops every library call](../several-nodes/hot-pages.md)
  on the other nodes. So the loader moved the slots, which changed each stub and each relocation.
- **Direct calls.** The loader turned glibc's frequent system calls into [jumps to the runtime](direct-calls-and-open-heaps.md). For `getpid`, `lseek` and others that put a jump at
  the very start of the function, which is exactly what a check for hooks looks for.

Nothing else writes to a read-only segment. Our allocator is named in a spare entry of glibc's dynamic section, which is data that the dynamic linker also
changes, and translated code is a copy. The guest `own_code` now compares every read-only segment of the program and its libraries with their files. It failed before.

## Direct calls are gone

[Timed alone](../several-nodes/subtraction.md), they gained 12 to 14% on ABySS, and nothing that stood clear of the noise on 24 other cases. That does not pay for a wrong answer. With them
went the only state in which the runtime ran with kicks unblocked, and so the two changes of signal mask around every sleep.

## The jump slots stay where they are

Debian links racon, minimap2, bwa, bowtie2, SKESA and xz with `-z now`, so the move never applied to them. Of our programs it touched only hifiasm and the stand-in.

| Way to keep the speed | Verdict |
|---|---|
| Make the changed page execute-only, and put the old bytes back at the first read | It needs protection keys, which our test machine lacks. Not built |
| Load the program a fraction of a page higher, so that a page ends after the slots | No byte changes, but aligned variables, protections and `/proc/self/maps` all do. Not built |
| Move the slots only if the program shows no sign of reading itself | A program that hides its licence check hides the signs too. Not built |
| Leave the page to [split pages](../several-nodes/split-pages.md), as they were | Measured below |
| **The same, but keep a page with slots split** | Chosen |

The figures are for the stand-in at depth 400, with 256 threads spread over 8 nodes of 2 cores, and a link of 2 ms and 200 MB/s. They are from half of a shared host. Each
new run alternated with one that moved the slots, and every run that finished gave the right answer.

| | Correction phase, s | With the move | Whole run, s | With the move |
|---|--:|--:|--:|--:|
| Split pages as they were | 17.4, 16.2 | 13.2, 12.8 | 21.3, 19.9 | 16.7, 16.6 |
| **Kept split** | 15.3, 14.5 | 17.4, 10.7 | 22.4, 21.3 | 20.5, 14.3 |
| Kept split, unless waits leave a core idle | 13.5, 13.6 | 11.9, 10.7 | 20.2, 20.5 | 15.5, 14.1 |
| Kept split, and all parts that several nodes write travel together | 14.5; one run had not ended at 30 s | 13.6, 12.7 | 20.6 | 17.4, 16.5 |

The trace showed why the old rule did badly. It split the page and joined it again 52 times in a run, and threads waited 366 s at one stub in 11 s. The rule joins a page whose parts cost nearly
as much as the page did, and it measures the page for only the first milliseconds of a fight, before all threads have come to a stop. With the page kept split, that stub was no longer among the costly instructions.
So a node now notes when a miss is at a `jmp *slot(%rip)`, and such a page stays split for as long as its parts move. That also serves the slots of libraries, of programs linked with mold, and of adopted processes, none of which were moved.

The third row is no different from the second, since the page was still seldom joined. When I made it join readily, correction took 23.5 s against 14.6 on a busy host. The fourth row
cut the misses on parts from 48,000 to 30,000, but one run made 447,000 of them and did not finish, and I did not find out why. Neither was committed.

## What it costs

**The stand-in is slower than it was.** The long phase takes 15 to 25% longer at this size. Nearly a second of that is its start and end, and about 5% is the CPU time of running translated. The short phases, which are
mostly barriers and condition variables in that same page, take twice as long when they are forced to be spread, because a lock and its condition variable are several parts and were one page. A run of 2 s phases exaggerates
that, and the [main job](#the-main-job) is below.

The next idea is to split such a page in two, the slots and the rest, so that the rest keeps the residence of a whole page.

## hifiasm, and time in translated code

At `36cdfea`, which has both ways, hifiasm on four nodes of 4 cores with default placement took 21.0, 25.3 and 23.4 s with the move, and 21.8, 28.1 and 24.8 s without. That is 4 to 11% more, but on a busy host. Forced to spread, neither ended in 40 s.

One jump through a split slot leaves a thread in translated code until the next review, so 83% of the stand-in's samples were there. I tried doing the jump in the fault handler, unless calls came less than 10 us apart. That left under 4% there, and put 7% more in the kernel.
Correction took 12.0, 9.0 and 8.6 s, against 20.9, 8.6 and 8.6 s, on half of a shared host whose first pair was disturbed. So it gained nothing on this Intel machine, and was not committed.

## The main job

With 1,024 threads the cost was larger than any of the above had shown. These are single runs, unless two are given, on eight machines of 8 cores (AMD, where translated code
is as fast as native), with a genome of 400,000 bases.

| | Correction phase, s |
|---|--:|
| `0ad347f`, with the move | 35.2, 35.8 |
| No move, and the page kept split | 43.9, 43.5 |
| And a mutex beside the slots moves with its whole extent | 45.4 |
| And all of a mutex's sleepers are woken when the next would wait for a core (`2640872`, removed) | 66.7 |
| And a thread that loses its core when just woken gets it back first | 58.0 |
| The same, with sleepers woken one at a time again | 43.1 |
| **And a woken thread runs for 1 ms before its turn can end** | 38.6 |
| The same, with the move | 32.0 |

I guessed first that the lock's parts took too many misses, and then that wake-ups queued behind each other. Both cures failed. What the trace showed was that, every few seconds,
about 1,000 threads slept for about 900 ms while nothing moved. That is *lock-holder preemption*. A critical section in a split page misses, and is long enough for
its thread to lose the core. With 16 threads a core, it then waits for many time slices, holding the lock. So the cure that worked was in the scheduler.

Letting a mutex's sleeper take a core at once, as a thread whose page has come does, gained nothing: 94.9 s on 32 machines, between runs of 91.0 and 98.0 without it. It was not committed.

## The move came back as an option, and went again

What was left, 38.6 against 32.0 s, seemed too much to refuse to a user whose program does not read itself. So I brought the move back as `--move-jump-slots` (`49ea916`). Then I timed it where it matters. Each is one run:

| | Slots left | Slots moved | `0ad347f`, which moved them |
|---|--:|--:|--:|
| **The main job**, 32 machines, s | 91.0, 98.0, 96.6 | 108.4 | |
| `lean`, 6 Mb, forced to spread on eight machines, s | 40.1 | 34.4 | 30.1 |
| Its correction phase | 8.0 | 5.8 | 3.7 |

The main job did not gain, no real program was known to gain clearly, and the option could give a wrong answer. So it went. **`lean` is slower than it was**, and the move is only half of that.
Two fifths of its waiting is for the page of the stand-in's global variables. Its correction phase is also where [the 240 GB run stalled](../scale/large-heaps.md#the-240-gb-run-did-not-finish).
