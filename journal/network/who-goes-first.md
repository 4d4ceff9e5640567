# Who gets a link first

## The problem

A checkpoint of 12 GB took 25 s on quiet links, and 90 s while an index was being copied. No one place said which should give way. The order followed from
two thresholds, four choices of lane and a test for congestion, spread over the launcher, the executor, the pager and the worker.

The aim was one rule with the same behaviour, so that another order can be tried by changing it. Nothing was timed. [Gaps](queues-and-gaps.md) have since been added to it.

## The order, as it was found

It is the table at the head of `crates/net/src/bulk/class.rs`. Misses have a lane of their own. Files and copies share an allowance, and only copies wait for it.

**A wrong guess:** that a checkpoint gives way to the program, as [the bulk path](the-bulk-path.md) describes. It no longer rests. Its streams keep their queues short,
and time on a link that the program wants is only charged to its cost, which puts the next checkpoint off. So TCP divides the link between copies and a checkpoint.

## Options

| Option | Why, or why not |
|---|---|
| One queue that all bytes pass through | It would change today's order, and have all senders share a lock. A handler cannot wait in it. |
| Ask inside each `Stream` | A store's client has no mesh, and the launcher and the daemons use it too. |
| **A sender names its `Class`, and is told its lane and whether to start** | Work is put off while it is still a request, and takes no buffer. A miss reads no shared count. |

A checkpoint's lanes ask before each block. Today the answer is always yes.

## What another order will need

- The rule sees only the bytes on the mesh's bulk lanes. For copies to give way to a checkpoint, streams must report theirs too.
- A lane that is refused asks again after 100 ms, and a long refusal looks like a stuck disk. Threads may be waiting for its room, so it must not be refused for long.
- Files take their lane from the rule, but never ask whether to start, since handlers send them.
- A class follows from a message's size. A long run that a thread waits for is a copy, just as a guess is.
- These are not about the order, and stay where they were: a stream's window, how many guessed pages a *receiver* asks for (`Intake`), and the holding back of small messages (`Pacing`).
- Loading a checkpoint, and the launcher's own segments, do not ask.
