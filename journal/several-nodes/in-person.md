# Going to a lock in person

## The problem

[Visits](visits.md) were tuned on `output.c`, whose section is one `fwrite`. `workloads/sections.cc` has the other ways in which programs hand in results, or take input, under one lock.
Most of them collapsed on 32 nodes. A visit is interpreted, at about 25 ns an instruction, and may take 12,000 of those. Four lines of `fprintf` can need more.
Nor can a visit read a file, write to standard error or grow a heap. The mutex then toured the nodes, with a miss or a remote call in every section.

## The options

| Design | Verdict |
|---|---|
| Allow longer visits, and more system calls | Reasoned only. The interpreter is some 60 times slower than the CPU, and the lock is held meanwhile |
| Compile visitors | Reasoned only. It needs a second exact engine, with an undo log, and still cannot read a file |
| Send the guarded pages and the file's loan along with the mutex | Reasoned only. A tour takes 16 round trips at best, and a compressor's state is hundreds of kilobytes |
| **Migrate the thread to node 0, run the section natively, and migrate it home** | Built. It serves any code and any call. It is made of migrations and prefetches, so it adds nothing to the protocol |

Short sections still visit, since that takes one round trip and a *stay* about five. After three hard sections, the host *summons* that lock's threads for half a second, and for four times as long at each relapse, up to 16 s.
This replaces a visitor's taking its lock home.

A miss inside the section holds up every node, so a thread's data must come first. Remembering each thread's pages would cost a thousand first stays, and would fail for new buffers.
But threads that come from one instruction, with stacks of one depth, keep their pointers in the same registers and slots. So node 0 notes which pointer led to each miss, and follows it for all later threads.

## What it gains

`SLEEP=1 sections WAY 1024 5 400 RECORDS`, spread on 32 nodes 2 ms apart, on four cores of a busy host. The threads ask for 2,560 sections a second, as 256 cores would with 100 ms of work.
Each figure is one run, and "no end" is after 12 s. **The columns are not alike.** For the second, the program had gained a barrier at its start and was bound eagerly, and node 0 had two of the cores to itself.
Both are short of cores, and include the end of the start-up.

| Way, records | Before, a second | In person |
|---|--:|--:|
| `fprintf` 4; 200 | no end | 1,209; 896 |
| `ofstream` 200 | no end | 1,391 |
| `gzwrite` 200 | no end | 1,107 |
| `vector` 200 | no end | 1,492 |
| `printf` 20 | no end | 474 |
| `fgets` 16 | no end | **132, and no end** |
| `fwrite` 200 | 1,630 | 1,706 |

Before, `records`, `cout`, `write` of 480 KB, `pwrite`, `progress` and `getline` did not end either.

## What failed

A stay took 0.3 ms from the first, but only 10 to 250 ended in a second. These were found in logs, and were not all timed alone.

| First design | What happened | Change |
|---|---|---|
| Each node learns of a summons from its own visits | Those that had not yet heard fetched the mutex | The host tells all nodes |
| An unlock wakes one sleeper | It was often on another node, and the lock stood idle | One of each other node is woken too |
| Admit ever more threads | A thousand queued at the mutex before their needs were known, and each then missed inside | At most 96 are admitted, and two at first |
| A thread that is found outside the section goes home | One that had just been woken took the others' wake with it | Not while its first argument is the lock |
| A thread that arrives preempts another | Often that was the holder | It keeps its core for 5 ms |
| A thread's place is free once it has left | Those that slept afterwards kept it: 96 in 0.4 s is the 250 a second | It is freed at a call outside the section. `fprintf` went from 211 to 896, with node 0's own cores |
| A loop of `printf` is known by how soon its thread is back | A migrated thread first asks the launcher for its affinity, which passed for work | That is left out: from no end to 474 |
| Only pointers near a miss explain it | A `malloc` in the section missed five times | An offset in the thread's own heap does too: `fgets` went from about 100 stays a second to 400 |

## What is left

How stays queue and fetch their data has [since changed](queues-at-a-lock.md).

- Everything goes to node 0, so its link bounds the output. More than six such locks are taken for an array, and tour as before.
- The first two or three seconds are slow, until the pages of jump slots and of libc's data have been split. With lazy binding, a thousand threads that leave a barrier together spend two more in the dynamic linker.
- A thread misses once more at home, to write a buffer that node 0 has read.
- `pwrite` at a reserved offset is outside the lock, and is a call to the launcher each time.
