# Splitting the origin, and layering the launcher

`origin` had 26,000 lines, and 58 of its files formed one circle of imports. `launcher` had a circle of 20. We wanted no crate of theirs
over 13,000 lines, with no change of behaviour or of a stored format.

## The origin

| Crate | Lines | What had tied it to the rest |
|---|--:|---|
| `hostfs` | 1,100 | Nothing. The undo log reached into the descriptors for these |
| `identity` | 1,200 | The hasher takes the ledger's lock, so it stayed with the tracker |
| `rollback` | 8,500 | The guest's descriptions and the launcher's events, now two traits; and half of `Host`, now `Launch` |
| `streams` | 2,600 | Methods of `Host`, which now take a `Launch` |
| `tasks` | 2,800 | A few methods that take locks, which stayed; and the real descendants, now a trait |
| `origin` | 12,700 | |

We had planned only the first four, which left over 15,000 lines. The descriptors could not go next, since they and the processes both
hang on one shared state. The table of processes is plain data, so that went instead.

One circle is left. `Host` keeps sockets and placeholders for the next epoch, and `files` and `process` reach them through it.

## The launcher

Most of its circle was types that were defined above their users, and only had to move. Three modules had two jobs each: the job's directory
and its socket; keeping figures and showing them; and what the epochs share and the loop that runs them.

## The test of layers

The worker's test has a list of modules, which its `lib.rs` repeats in prose. `tools/harness/tests/layers.rs` reads the order from that prose, so
the two cannot differ. It found one upward import that we had missed. It reads text and not types, so it does not see a call of a method that a
higher module adds to a lower one's type. `linux` and `sys`, of about 10,000 lines each, still have circles and no such test.

## `procfs`

It now parses a process's `stat`. It cannot read `mountinfo` for us: one mount point whose name is not UTF-8 fails the whole list, and
checkpoints hold those names as bytes. So the two parsers by hand became one.
