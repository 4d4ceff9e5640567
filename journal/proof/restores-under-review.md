# What a restore forgot

The commit protocol is model-checked, and the fault tests run guests that are rich in memory and files. Neither asks whether
*every* kind of state comes back. So the code was read a second time, and the conformance guests got a `recovery` mode: a
checkpoint every 20 ms, and a worker or a daemon killed at random. All figures are from a heavily shared machine.

| Suspicion | Test | Before the fix |
|---|---|---|
| The process's CPU clock is the sum over the present workers, so it starts again | `recovery::cpu_time`, `restored.c` | It went back, in both |
| A directory's offset is saved, but a restore makes its files again, in new places | `a_listing_that_is_under_way_gives_each_name_once` | On tmpfs, **18 of 20 files were never listed**, with no error |

The mode alone would have missed the second: no guest lists a directory slowly. A program that merges all the files in its
temporary directory would simply have left some out.

## A listing is saved, not its offset

Three ways were considered, and only the last was built. Delaying the checkpoint while a listing is under way would stop all
checkpoints for a program that never calls `closedir`. Restoring files in their old inodes would give up the fence against
an old launcher's writes. So the cut reads the rest of the directory, and after a restore the guest is served from that copy
until it seeks. The pause grows with the unread entries; that was not measured.

## How hard the mode tries

Most guests end within a few checkpoints, so a pass may mean little. `restored.c` therefore sets up one of everything and keeps
checking it until the test has seen it restored. And once, after the fixes, the whole mode was run with a checkpoint every 2 ms,
`KILLS=12`, and constant migration in a random half of the runs: 149 runs, 146 of them restored from a checkpoint, 1,522
restores in all. Four halted because a child had run, as documented, and the rest gave Linux's answer.

## Read, and found sound

The commit, fence and salvage logic and their drivers; the cut and its incremental save; stopping threads; the store's order of
syncs; both records; held output; and taking a stream up on a new connection. That is reading, not proof.

## Left as it is

These were seen by reading, and not provoked.

- Clean pages of a mapped file are handed to another node rather than dropped, so they count against the cluster's memory.
  Dropping them needs the protocol to tell a clean owned page from a written one, and so a new state to model-check. It is
  documented with `mmap`.
- A segment is copied only if all of it is sound. If the last copy is damaged in a block that nothing needs, the job is restored,
  but that segment cannot get a second copy, and later checkpoints that build on it fail with a warning.
- Peak memory in `getrusage`, and the busy time in `/proc/stat`, start again after a restore.
- An `EPOLLONESHOT` watch that has fired is added again at a restore, and could then report a hang-up once more.

## The benchmark's rule for answers that vary

`answer_depends_on_threads` was checked by someone who did not write it, and only tightens the rule. Answers from native runs
with another number of threads no longer count; `xz` must now give the one native answer; an empty list of answers is a failure;
and at most 20 native runs are now asked in all, where there were 20 more for each cluster run.
