# The promise check of the core, at 10ef0cda

By a model that tested the core and wrote none of it, on four cores, in 50 minutes.
Of 138 promises, 27 are broken, 45 held as far as they were tried, and 66 were not exercised.
My own record has no wrong answer and no loss of confirmed data. *Held* covers only what its row says.

## Method

- `rig.py` starts standing daemons, each in a network namespace of its own, runs a guest, strikes, and records every command, answer, line and exit. `check.py` reads only that. Both were scratch code, and are not kept.
- The guest makes rounds. Each mixes a fresh random number into a chain, which goes to standard error at once, and to the output and a file. So each rollback past a round shows. Work lost within one round does not.
- Threads race on eight words and take tickets under locks. The checker looks for a cycle and for gaps. The guest itself checks pages, blocks, mappings, files and clocks.
- The checker caught a forged order, ticket, rollback and output in an edited record.
- I also ran the 36 known cases of `@memory` once, without controls: 35 PRESENT, and timer-signals-restart-a-long-visit-for-ever unsure. The other 196, and `tests/bugs/open.txt`, were **not** run.

## Counts

33 recorded trials, 319 faults and operator's acts, 1068 rounds. 25 ran to the end, all with the right output.
**With 1,024 threads on 32 nodes** (a2, a3, a4, a6): 58 faults and 74 rounds; 200 to 280 MB of heap, on nodes of 14 to 24 MiB. Only a2 and a4 ran to the end.
Those four had `--visits never`, since the default exceeds the limit of 3,000 threads. **Default options were not tried at that size.** a5 had visits, on 16 nodes.

Faults (those at full size in brackets; `rig.py` defines each): all 1 (1), allpause 1 (1), ckpt 5 (0), ckptkill 23 (3), cut14 4 (1), cut2 3 (1), cutedge 4 (2), damage 1 (1), dkill 3 (0), double 19 (2), dpause 4 (0), drain 18 (1), drainkill 8 (2), drainwipe 5 (2), empty 3 (1), junk 3 (1), killstop 9 (1), lkill-resume 2 (1), lkill-run 14 (1), lpause14 1 (1), lpause2 1 (1), majority 2 (1), midckpt 17 (2), migrate 16 (2), old 2 (2), oneway 3 (1), pair 4 (1), pause14 2 (2), pause2 5 (1), rack 5 (2), refusals 4 (1), reset 17 (1), resets 8 (2), restart 13 (2), rolling 1 (1), second 1 (1), standby 2 (1), stop-resume 21 (2), stop-run 4 (2), stop-shuffled 15 (1), termkill 11 (1), warn 6 (1), worker 25 (4), wpause 3 (0).

```text
a2 n 32 t 1024 secs 446 faults 26 steps 32 visible rollbacks 13 rc 0 maxthreads 1864
a3 n 32 t 1024 secs 160 faults 6 steps 7 visible rollbacks 1 rc 125 maxthreads 3940
a4 n 32 t 1024 secs 314 faults 12 steps 17 visible rollbacks 4 rc 0 maxthreads 2205
a5 n 16 t 1024 secs 280 faults 27 steps 30 visible rollbacks 11 rc 143 maxthreads 2014
a6 n 32 t 1024 secs 358 faults 14 steps 18 visible rollbacks 6 rc -9 maxthreads 1994
b1 n 5 t 64 secs 45 faults 2 steps 3 visible rollbacks 0 rc 125 maxthreads 396
b2 n 4 t 16 secs 53 faults 12 steps 16 visible rollbacks 4 rc 0 maxthreads 324
c1 n 4 t 16 secs 54 faults 10 steps 17 visible rollbacks 2 rc 0 maxthreads 326
c2 n 4 t 16 secs 67 faults 1 steps 3 visible rollbacks 0 rc 0 maxthreads 342
c3 n 4 t 16 secs 52 faults 5 steps 8 visible rollbacks 0 rc 0 maxthreads 292
c4 n 4 t 16 secs 49 faults 9 steps 15 visible rollbacks 2 rc 0 maxthreads 346
c5 n 4 t 32 secs 47 faults 26 steps 62 visible rollbacks 10 rc 0 maxthreads 335
c6 n 4 t 16 secs 48 faults 12 steps 21 visible rollbacks 6 rc 0 maxthreads 359
d1 n 5 t 32 secs 108 faults 17 steps 42 visible rollbacks 7 rc 0 maxthreads 380
d2 n 4 t 42 secs 61 faults 5 steps 7 visible rollbacks 2 rc 0 maxthreads 315
d3 n 4 t 16 secs 52 faults 9 steps 11 visible rollbacks 4 rc 0 maxthreads 333
e1 n 4 t 16 secs 50 faults 9 steps 18 visible rollbacks 1 rc 0 maxthreads 339
e2 n 8 t 16 secs 48 faults 12 steps 27 visible rollbacks 3 rc 0 maxthreads 284
e3 n 4 t 64 secs 50 faults 8 steps 15 visible rollbacks 4 rc 0 maxthreads 349
e4 n 3 t 16 secs 50 faults 7 steps 10 visible rollbacks 1 rc 0 maxthreads 255
e5 n 3 t 16 secs 21 faults 4 steps 10 visible rollbacks 3 rc 143 maxthreads 261
e6 n 3 t 16 secs 19 faults 4 steps 7 visible rollbacks 2 rc -9 maxthreads 283
f1 n 4 t 16 secs 24 faults 5 steps 34 visible rollbacks 2 rc -9 maxthreads 281
f2 n 4 t 16 secs 14 faults 1 steps 5 visible rollbacks 0 rc 0 maxthreads 274
f3 n 4 t 16 secs 10 faults 1 steps 5 visible rollbacks 0 rc 0 maxthreads 244
g1 n 36 t 72 secs 83 faults 8 steps 10 visible rollbacks 3 rc 130 maxthreads 984
h1 n 8 t 8 secs 33 faults 13 steps 70 visible rollbacks 4 rc 0 maxthreads 346
h2 n 3 t 8 secs 23 faults 8 steps 64 visible rollbacks 5 rc 0 maxthreads 204
h3 n 2 t 8 secs 9 faults 3 steps 171 visible rollbacks 0 rc 0 maxthreads 87
i1 n 4 t 16 secs 47 faults 12 steps 17 visible rollbacks 2 rc 0 maxthreads 266
i2 n 4 t 16 secs 49 faults 9 steps 12 visible rollbacks 1 rc 0 maxthreads 308
j1 n 4 t 40 secs 118 faults 13 steps 184 visible rollbacks 8 rc 0 maxthreads 340
j2 n 4 t 35 secs 112 faults 9 steps 100 visible rollbacks 7 rc 0 maxthreads 380
```

`rc` is the last launcher's exit. The shared disk filled up at about 09:13, 09:16 and 09:21, so a5, a6, e5 and e6 are judged only up to the time that ended them. f1 ended by a bug of the rig's, and g1 at its cap on threads. An earlier trial, a1, was ended by hand for its threads, and is not counted.

Outside the record:

- 18 self-checking runs on `--nodes`, with heaps of 68 to 83% of the cluster in different kinds of mapping, stopped and resumed on 1 to 12 nodes. 15 ended right, 2 were unfinished after ten stops, and 1 halted for its child, as documented.
- The stand-in assembler under faults gave its native answer on 4 and 5 nodes. With 1,024 threads on 32 nodes and 12 faults it had **not finished** at my limit of 330 s. Its output was growing when I last looked.

## What the checker flagged

| Trial | Flag | Verdict |
|---|---|---|
| a3 | halt under a rolling restart | New: six-losses-in-one-recovery-halt-the-job |
| b1 | out of memory | A forked child's copy of a heap of half the cluster. docs/children.md says that this needs room for both |
| j1 | work lost at a warning | The node was needed, so a checkpoint was taken in place of a drain, as documented |
| f1, f2, a6 | `status-true` | My mistake: after a refused `resume` the state is `halted`. f3 asks before it, and holds |
| f1 | `stall-told` | My mistake: two of four nodes are no majority |
| d1 | `confirmed-kept` | My mistake, mended in the checker: `drain` itself said that the job had gone back |
| e5, a6 | no progress, after the disk filled | My recorder died of ENOSPC, and no longer read the job's standard error |
| e6 | halt, after the disk filled | It could not record undo data, as documented |

## Kinds behind the known bugs that my record lacks

Full, stuck, slow or failing disks; power cuts; a split into two groups; the loss of the launcher's machine; spares; etcd; Slurm, ssh and scripts; piped input; sockets; timers; outside signals; adoption; upgrades; other users; other processes at the job's files.

## Each promise

The last column counts cases in `tests/bugs/cases` whose head names the id, and which I did not run. They break it, whatever I saw.

| Id | Result | What held in my own trials | Known cases not run |
|---|---|---|---|
| `only-time` | held | no wrong answer in 319 faults | 31, such as adopted-pipe-stops-signalling-after-a-recovery |
| `old-disk` | held | 2 old and 3 empty stores, 5 wipes after a drain |  |
| `no-data-loss` | **broken** (known: freed-block-keeps-its-mapped-file) | only the job's own files and confirmed rounds | 12, such as moved-file-loses-its-attributes |
| `order` | **broken** (known: freed-block-keeps-its-hole, freed-block-keeps-its-mapped-file, freed-block-keeps-its-protection, late-errand-keeps-a-stale-page-of-a-shared-file, migration-makes-a-private-mapping-stale) | no cycle in 631 rounds, 652,200 accesses. Plain stores only in h1 to h3 | 1, such as adopt-unpins-threads |
| `order-one-node` | held | under `--consistency sequential` (h2, e4). The default's admitted TSO did not show in h3, which proves nothing |  |
| `no-lost-store` | **broken** (known: free-in-a-bare-forks-child-zeroes-parents-heap) | pages are read back whole, by another thread than wrote them |  |
| `one-owner` | held | only through its effects. At most 36 nodes; never 500 readers |  |
| `locks` | **broken** (known: inheriting-mutex-is-not-handed-to-its-waiter, wake-after-a-fork-finds-no-sleepers, wake-op-wakes-a-later-waiter) | tickets of 328 rounds; all the kinds named | 1, such as waiters-miss-a-semaphores-zero-during-fork |
| `migrate-once` | held | 126 `migrate`s, `--migrate-every`, `restless`. The thread's place was not checked afterwards | 1, such as status-lists-a-thread-that-cannot-be-moved |
| `no-spinning` | held | only that the program's own spin lock works |  |
| `no-ping-pong` | not exercised |  |  |
| `sharded` | not exercised |  |  |
| `overnight` | not exercised |  |  |
| `many-nodes` | held | only 36 nodes, 8 faults, not run to its end |  |
| `never-stale` | held | 29 pauses and cuts; seen only through the guest's checks |  |
| `old-threads-stop` | held | only that no old epoch's line or write appeared | 1, such as resume-killed-between-two-records-forgets-a-lease |
| `little-memory` | **broken** (known: fork-copies-a-read-only-mapped-input, visits-to-a-large-table-double-its-hosts-memory, zero-pages-cannot-be-dropped-after-mprotect, zero-pages-fill-the-cluster-after-a-recovery, zero-pages-keep-a-job-from-recovering, zero-pages-keep-a-node-from-being-drained) | heaps of up to about 90% of the cluster |  |
| `memory-budget` | **broken** (known: visits-to-a-large-table-double-its-hosts-memory) | 96 samples of `status`'s own figure; RSS was not measured | 1, such as hung-drive-pins-a-dead-workers-heap |
| `shortcuts` | **broken** (known: gathering-makes-a-file-mapping-stale, late-errand-keeps-a-stale-page-of-a-shared-file, migration-makes-a-private-mapping-stale, old-array-of-locks-makes-a-file-mapping-stale, old-hot-mutex-makes-a-file-mapping-stale, replayed-sweep-ignores-the-rounding-mode, timer-faster-than-the-link-starves-a-short-visit, timer-stops-a-thread-among-stays) | default and random modes | 1, such as timer-signals-restart-a-long-visit-for-ever |
| `split-pages` | **broken** (known: old-array-of-locks-makes-a-file-mapping-stale) | default and `--split-at-random` |  |
| `visits` | **broken** (NEW: recovery-strands-threads-on-the-first-node) | answers were right, with file writes too; not with 32 nodes |  |
| `lent-lines` | held | default (a4, c6, d3) and random |  |
| `translated` | held | rewritten code, `dlclose`, SIGSEGV handlers |  |
| `clock` | held | 1068 rounds; eight clocks in the small trials; nodes in time namespaces. Timers were not tried | 1, such as timers-run-on-while-the-job-is-stopped |
| `together` | held | 1068 rounds | 1, such as rollback-undoes-what-others-did-before-the-checkpoint |
| `two-machines` | held | only that any one store could be wiped; no power cut | 2, such as copies-are-remade-on-the-disk-that-spoils-them |
| `confirmed-kept` | **broken** (known: seek-during-a-write-hides-it-from-the-checkpoint) | 43 confirmed, 13 failed under a kill | 6, such as hung-drive-is-never-left-out |
| `right-answer` | held | 25 finished jobs | 7, such as adopted-pipe-stops-signalling-after-a-recovery |
| `no-known-wrong` | **broken** (known: freed-block-keeps-its-mapped-file) | not exercised | 6, such as advised-script-completes-after-a-stop |
| `no-hang` | **broken** (known: fork-behind-a-stuck-call-holds-every-thread, store-to-a-large-mapping-never-reaches-a-poller, stuck-errand-holds-every-thread, timer-faster-than-the-link-starves-a-short-visit, timer-stops-a-thread-among-stays, write-waits-for-another-files-stuck-server) | a round within 40 to 90 s of each fault, but see *What the checker flagged* | 8, such as closed-output-never-ends-for-its-reader |
| `finishes` | **broken** (NEW: six-losses-in-one-recovery-halt-the-job; known: zero-pages-fill-the-cluster-after-a-recovery, zero-pages-keep-a-job-from-recovering) | after every single failure | 14, such as brief-shortage-of-processes-halts-the-job |
| `halt` | held | status and line only | 3, such as job-is-lost-when-a-file-that-it-moved-is-collected |
| `halt-causes` | **broken** (NEW: six-losses-in-one-recovery-halt-the-job) | out of memory (b1) | 3, such as brief-shortage-of-processes-halts-the-job |
| `runs-again-soon` | held | 34 kills and cuts, timed to the log's new epoch | 1, such as early-stuck-store-delays-a-recovery |
| `slight-faults` | held | 34 short pauses, cuts and resets; no clock jump or ledger damage | 2, such as paused-file-server-loses-a-healthy-node |
| `keeps-saving` | held | with fixed intervals; `auto`'s bounds were not checked | 3, such as busy-job-directory-fails-every-checkpoint |
| `learns` | not exercised |  |  |
| `gentle-saving` | not exercised |  |  |
| `drain-join` | **broken** (known: zero-pages-keep-a-node-from-being-drained) | 25 drains, 25 joins; not Slurm or ssh | 6, such as drain-halts-a-job-whose-input-grows |
| `spares` | not exercised |  | 2, such as spares-memory-does-not-count-at-a-warning |
| `cpu-features` | not exercised |  |  |
| `no-panic` | **broken** (known: use-of-map-failed-under-a-lock-panics-the-worker) | none in any record |  |
| `no-strays` | held | workers, at each job's end | 5, such as allocation-outlasts-the-job-that-a-standby-finished |
| `mirrors` | not exercised |  | 1, such as whole-copy-on-a-restarted-node-cannot-be-resumed |
| `domains` | held | only 5 losses of the first quarter of the list; no `--domain` | 1, such as old-copies-stay-in-one-rack |
| `one-machine` | not exercised |  |  |
| `room-checked` | not exercised |  | 1, such as failed-lock-hides-a-paused-launcher |
| `damage` | held | 1 store overwritten | 1, such as no-copy-is-remade-while-checkpoints-wait |
| `scrubbing` | not exercised |  | 1, such as no-copy-is-remade-while-checkpoints-wait |
| `full-disk` | not exercised |  | 5, such as disk-that-fills-early-stops-all-checkpoints |
| `stalled-disk` | **broken** (known: fork-behind-a-stuck-call-holds-every-thread, stuck-errand-holds-every-thread, write-waits-for-another-files-stuck-server) | not exercised | 1, such as paused-file-server-loses-a-healthy-node |
| `failed-disk` | not exercised |  | 4, such as copies-are-remade-on-the-disk-that-spoils-them |
| `slow-disk` | not exercised |  | 2, such as busy-job-directory-fails-every-checkpoint |
| `disk-bounded` | held | only that stores are empty at the end | 2, such as finished-job-leaves-a-resting-hosts-store |
| `status-on-disk` | not exercised |  | 2, such as standby-finishes-the-output-on-its-own-disk |
| `resume` | held | same, shuffled, more and fewer nodes | 14, such as another-command-discards-a-failed-jobs-checkpoint |
| `one-launcher` | held | 1 refusal; no takeover from a paused one | 2, such as from-copies-fences-another-job-on-standing-nodes |
| `default-standby` | not exercised |  | 10, such as cut-off-node-revives-a-killed-job |
| `standby-gives-back` | not exercised |  | 8, such as dismissed-standby-leaves-its-allocation-idle |
| `standby` | held | 2 takeovers by directory; not timed, no etcd |  |
| `old-directory` | held | 4 old copies refused | 2, such as old-directory-under-a-live-launcher-repeats-lines |
| `from-copies` | not exercised |  | 3, such as from-copies-fences-another-job-on-standing-nodes |
| `lost-undo` | not exercised |  |  |
| `waits` | **broken** (NEW: six-losses-in-one-recovery-halt-the-job) | 21 of 32 down once; needed memory away (j1, j2) | 6, such as failure-while-files-are-restored-halts-the-job |
| `max-wait` | not exercised |  | 1, such as max-wait-is-overrun-behind-silent-nodes |
| `stall-told` | **broken** (known: fork-behind-a-stuck-call-holds-every-thread, stuck-errand-holds-every-thread) | only the wait for nodes | 1, such as dialogue-over-pipes-never-ends |
| `returns` | held | seen; rests not timed | 5, such as drained-node-becomes-the-launcher |
| `left-out` | held | 4 split pairs |  |
| `warning` | held | 6 single daemons | 5, such as drain-halts-a-job-whose-input-grows |
| `slow-node` | not exercised |  |  |
| `stop` | held | 48 stops by TERM, HUP or INT | 13, such as checkpoint-just-before-a-stop-keeps-a-false-end |
| `stop-signals` | not exercised |  | 1, such as standby-forgets-stop-on |
| `same-command` | held | 18 times, in a plain shell | 7, such as deleted-output-of-a-child-does-not-come-back |
| `other-command` | held | 4 extra arguments refused | 3, such as another-command-discards-a-failed-jobs-checkpoint |
| `changed-input` | held | 8 refusals for one byte | 8, such as next-sample-in-a-new-tmpdir-gets-the-old-answer |
| `held-to` | held | 4 new variables refused; nothing else | 8, such as rerun-ignores-a-name-that-it-failed-to-make |
| `awaited-file` | not exercised |  |  |
| `libraries` | not exercised |  |  |
| `failed-program` | not exercised |  | 3, such as another-command-discards-a-failed-jobs-checkpoint |
| `new-tmpdir` | not exercised |  | 3, such as binary-run-never-goes-on-in-a-new-tmpdir |
| `remove` | held | only 1 refusal for a running job | 5, such as clearing-old-jobs-discards-one-that-has-just-run |
| `upgrade` | not exercised |  |  |
| `upgrade-same-command` | not exercised |  |  |
| `upgrade-killed` | not exercised |  |  |
| `upgrade-files` | not exercised |  |  |
| `slurm` | not exercised |  | 2, such as advised-script-completes-after-a-stop |
| `requeued` | not exercised |  | 4, such as allocation-outlasts-the-job-that-a-standby-finished |
| `schedulers` | not exercised |  | 1, such as pbs-pipeline-hides-a-stop |
| `scheduler-log` | not exercised |  | 2, such as cut-off-refill-repeats-the-start-of-slurms-log |
| `pipeline-cancels` | not exercised |  | 4, such as korn-shell-pipeline-hides-a-stop |
| `binary` | not exercised |  | 4, such as binary-run-never-goes-on-in-a-new-tmpdir |
| `script-stops` | not exercised |  | 3, such as script-gives-0-though-its-run-has-halted |
| `container` | not exercised |  |  |
| `workflow` | not exercised |  | 4, such as deleted-output-of-a-child-does-not-come-back |
| `interface` | not exercised |  |  |
| `files` | **broken** (known: seek-during-a-write-hides-it-from-the-checkpoint) | append, pwrite, rename, truncate, unlink, memfd | 8, such as checkpoint-mixes-two-versions-of-a-shared-file |
| `identity` | held | pid, cores, one inode | 5, such as command-cannot-signal-the-program-after-a-resume |
| `beside-others` | not exercised |  | 3, such as lines-that-the-job-took-from-a-queue-file-are-lost |
| `cannot-undo` | not exercised |  |  |
| `listings` | not exercised |  |  |
| `written-behind` | **broken** (known: opening-a-named-pipe-overtakes-written-lines) | i1, i2 | 1, such as stop-of-a-pipeline-drops-written-output |
| `read-ahead` | **broken** (known: background-command-shares-a-lent-offset, large-read-is-overtaken-by-the-next-reader) | i2; no other writer |  |
| `direct-mapping` | **broken** (known: late-errand-keeps-a-stale-page-of-a-shared-file) | not exercised | 2, such as rollback-frees-a-semaphore-that-another-holds |
| `copied-mapping` | **broken** (known: gathering-makes-a-file-mapping-stale, migration-makes-a-private-mapping-stale, old-array-of-locks-makes-a-file-mapping-stale, old-hot-mutex-makes-a-file-mapping-stale) | no other process |  |
| `new-inodes` | not exercised |  | 3, such as failed-lock-hides-a-paused-launcher |
| `output-file` | held | 23 jobs | 6, such as cut-off-refill-repeats-the-start-of-slurms-log |
| `script-output` | not exercised |  |  |
| `output-pipe` | held | 2 jobs | 1, such as twins-output-passes-for-a-release |
| `output-again` | not exercised |  | 5, such as rerun-after-discarded-output-gives-half |
| `reader-leaves` | not exercised |  |  |
| `piped-input` | not exercised |  | 5, such as binary-run-with-a-pid-in-its-command-never-goes-on |
| `signals` | not exercised |  | 3, such as program-ends-before-its-signals-are-repeated |
| `sockets` | not exercised |  | 1, such as getifaddrs-fails-after-a-rollback |
| `reset-connections` | not exercised |  | 2, such as own-closed-connection-blocks-a-resume |
| `forked-child` | **broken** (known: free-in-a-bare-forks-child-zeroes-parents-heap) | private memory only | 3, such as recovery-sets-off-a-forked-watchdog |
| `exec-child` | not exercised |  | 1, such as woken-machines-child-overwrites-the-result |
| `child-files` | not exercised |  | 2, such as spare-log-takes-a-childs-quota |
| `child-input` | not exercised |  | 1, such as checkpoint-cuts-a-named-pipe-off-from-its-next-writer |
| `children-count` | not exercised |  | 2, such as requeued-loop-gives-one-sample-the-others-answer |
| `sysv` | not exercised |  |  |
| `adopt` | not exercised |  | 6, such as adopt-drops-the-limit-on-file-size |
| `adopt-signals` | not exercised |  |  |
| `as-linux` | **broken** (known: free-in-a-bare-forks-child-zeroes-parents-heap, large-read-is-overtaken-by-the-next-reader, lease-fails-anothers-open, long-write-is-overwritten-after-seek-to-end, long-writes-to-one-range-are-mixed, opening-a-named-pipe-overtakes-written-lines, replayed-sweep-ignores-the-rounding-mode, shared-offset-read-skips-and-repeats-bytes, store-to-a-large-mapping-never-reaches-a-poller, timer-stops-a-thread-among-stays, use-of-map-failed-under-a-lock-panics-the-worker, wake-after-a-fork-finds-no-sleepers) | the guests' calls | 31, such as adopted-mapping-of-a-replaced-file-turns-to-zeroes |
| `one-machine-view` | held | only 1,024 threads and the core count | 1, such as standby-answers-without-the-launchers-inputs |
| `code-as-linked` | not exercised |  |  |
| `allocator` | **broken** (known: freed-block-keeps-its-hole, freed-block-keeps-its-mapped-file, freed-block-keeps-its-protection, large-block-is-smaller-than-glibcs) | only contents through malloc, calloc, realloc |  |
| `kernels` | not exercised |  | 2, such as own-umask-fails-every-create-in-a-container |
| `ulimits` | not exercised |  |  |
| `exit-status` | held | 0, 125, 129, 130, 143 | 4, such as job-is-lost-when-a-file-that-it-moved-is-collected |
| `doctor` | not exercised |  |  |
| `status-true` | held | no thread listed twice; a stopped job in `status` and `jobs` | 1, such as jobs-forgets-a-job-whose-disk-was-away |
| `strangers` | held | only random bytes at my daemons, 3 times | 1, such as idle-callers-use-up-the-launchers-descriptors |
| `wire` | not exercised |  |  |
| `private` | held | only the job directory's mode | 1, such as node-takes-a-key-that-all-can-read |
| `key-unseen` | not exercised |  |  |
| `own-directories` | not exercised |  | 2, such as planted-log-disables-the-standby |
| `no-data-in-logs` | held | only the guest's nonces in `--log` |  |
| `no-root` | not exercised |  |  |

## Again, at b559304f

A model that tested the standby and etcd, and wrote none of them, ran the same rig and `tools/promises/check --seed 9201` on four cores: 64 trials, with 767 faults.
No job gave 0 with a wrong output, and no confirmed round was undone. Of 138 promises 57 held, 66 were not exercised, and 15 were broken, mostly by its 13 cases of standbys and etcd.

In trial 22 the program read zeroes from a file whose writes had succeeded, under a quota. 70 repeats did not show it again. Forcing it gave
[`checkpoint-uses-up-the-error-of-a-close`](../bugs/checkpoint-uses-up-the-error-of-a-close.md), the likely cause, and [`repeated-write-hides-a-lost-one-on-nfs`](../bugs/repeated-write-hides-a-lost-one-on-nfs.md).
