# `overwritten-rdpid-is-not-noticed`

**Found by** the model that mended [`generated-rdpid-names-another-core`](generated-rdpid-names-another-core.md), as what that leaves.

**Showed.** The same, where the code is in memory that can be both written and run, and is overwritten before the program ends.
In such memory it is not looked for at all unless a thread is pinned, since [data would be taken for it](data-in-an-executable-heap-halts-the-end.md).
On a part of one machine, an unpinned thread also gets the real core from `rdtscp` in generated code, since [to trap that was too slow](clock-crawls-once-code-is-generated.md).

**Cause.** The instruction is written, run and erased with no call and no trap.

**Fix.** On a node where a core's number could mislead, a page of generated code may be stored to, or run, but not both at once (`sys/src/window/gate.rs`). It is searched each time that it turns to running,
with the edges of its neighbours. Whatever changes the page shuts it again: the program's store, the runtime's, or a copy from another node. So the halt comes before the instruction runs.
The search of all code at its unmapping and at the end has gone, with its guess about which bytes are noise.

| Option | Outcome |
|---|---|
| Make `rdpid` trap, or set what it reads | Only a hypervisor or the kernel can |
| Halt as soon as memory may be both written and run | Exact, but stops Java, node, `ctypes` and every program with an executable stack on a part of a machine |
| Turn pages through the mappings' authority | Not built: each turn would be a message to every node |
| Turn pages on each node | Chosen. Memory that never runs costs nothing, so data is not taken for code |

**Cost.** Each turn is a fault and one or two `mprotect` calls. In one run each on two nodes of a busy machine, with the search and without: a Java program that is compiled from source, 5.3 s and 4.1;
a loop in node, 1.9 and 1.9; 300 `ctypes` callbacks, 0.20 and 0.17. Code that runs on a stack turns twice at each call, and a warning names `TESSELLATE_IGNORE=cores` after 200,000 turns.
An instruction that stores to its own page halts the job. To step it would leave the page open to other threads. `rdpid`'s bytes inside other instructions halt it too, since a jump may lead to them.

**Test.** `tests/bugs/cases/overwritten-rdpid-is-not-noticed`.
