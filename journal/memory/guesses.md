# A guess never reaches the program

Prefetches, turns, rehearsals and excerpts touch memory that the program may never touch, or in a way that it would not. Two crashes came of that:
[an empty need](../bugs/empty-write-under-a-lock-panics-the-worker.md), and [a guessed store that was refused](../bugs/turn-kills-a-load-from-a-sealed-page.md).

## The rule

Only `Miss::Refused` becomes a signal. So a function that guesses does not return a `Miss`: it says whether it has served the fault, and fails only with `Interrupted`.
If it has not, the fault goes on down the list of ways, whose last judges the program's own access.

The other design was to catch every refusal at the top of the list, and serve the fault again plainly. It would ask the zone's authority twice for each real `SIGSEGV`, and would hide the next such mistake where the types now show it.

## What was read

| Guess | A refusal | A panic |
|---|---|---|
| A turn | Reached the program. **Mended.** It also took a page for writing whose mapping had changed during the wait. **Mended** | None found |
| A rehearsal, and a stay's learnt needs | Ends the rehearsal, or skips the span | An empty span. **Mended.** Wild addresses and jumps are bounded by `span_at` and the decoder |
| Running ahead | Never asks for rights and waits; reads by `try_read` | It asked whether a page was split before it took the lock, and then read the shadow. **Mended** by a second look under the lock. The window is a few instructions, and has no test |
| A stripe | Returns false | Its list of needs cannot be empty, but no longer relies on that |
| An excerpt | Fails only with `Interrupted` | The lender reads only pages that it has sealed |
| A visit's errand | The visit is called off, and the thread runs the section itself | None found |
| Pointers, gleaning, and the split of a neighbour | Test the mapping first, and ask for nothing otherwise | None found |

## What is left

If a mapped file's disk gives an error, the job halts with its checkpoint kept, even if only a rehearsal or the read-ahead of an extent wanted that page. That is a failed disk, and no answer is in doubt.
