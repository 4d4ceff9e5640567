# Attempts to break the fixes to commits and takeovers

Each case was run again, and the takeover's waits, the stand-in stores, the strikes, the stamps and the record's second key were read for holes. None was found by reading.

`resume-over-ssh-waits-out-a-dead-lease` had under 2 s to spare. [The wait is now skipped](../bugs/resume-over-ssh-waits-out-a-dead-lease.md) where the old daemons are seen to be dead.

Broke, and open: `killed-resume-ties-job-to-the-wrong-nodes`, and `checkpoints-are-not-placed-by-free-space`. The second is what is left of
`disks-of-the-advised-size-hold-no-checkpoint`: the advice and `doctor` are now right, but a job needs as much room as it did.

Changed tests: `doctor`'s now want a fault where they wanted a warning, which is stricter. Their healthy disk grew to 380 GiB, and a new test pins the limit on the old one of 100 GiB. No case had its body changed.

## The skipped wait

Tried: an old daemon that is stopped, with its worker alive, and new daemons in another pid namespace. Both resumes waited 8 s. By reading: a reused pid, another machine and a store that missed the mark
all mean a wait, a worker dies with its daemon, and a recovery waits for a cut-off node before it drops it from the record.

Broke, and fixed: a resume does not, so [one that was killed forgot the lease](../bugs/killed-resume-forgets-a-live-lease.md). That was at 13fc655 too.

Changed test: `only_the_owner_can_read_anything` counts 11 paths and not 10. The new one is the daemon's note, and its mode is checked like the others', so the test is as strict.

`killed-resume-forgets-a-live-lease` kills its first resume after 6 s. It still fails at 13fc655, where the program ended 6.1 s into the lease.

## Mirrors

Held: moves to wholly and partly other nodes and back, with disks wiped in between; the loss of a node with its disk and then of the directory, and the reverse; a directory deleted under a running job;
full, small and failed mirror disks; names and links planted by another user; `remove` after two moves. The ssh and Slurm tests pass with 1 GiB under `/tmp` and `/var/tmp`, and leave 33 MiB.

Broke, and fixed: [a node that used its own mirror was lost](../bugs/own-mirror-loses-a-healthy-node.md), [`--from-copies` took over another job](../bugs/from-copies-takes-over-another-job.md),
[a cleaned mirror was of no use](../bugs/cleaned-mirror-holds-no-usable-copy.md), and, since jobs share a mirror, [one's start could spoil another's write](../bugs/starting-daemon-deletes-a-live-draft.md)
and [each ended job slowed every start](../bugs/ended-jobs-hold-up-each-daemons-start.md).

Changed tests: `only_the_owner_can_read_anything` counts the spare ledger too, and checks its mode. `from-copies-trusts-a-rolled-back-disk` runs as before unless `KEEPS_STATE` is set.
The changes to the fault campaign, the recovery model's verdicts, the instruction fuzzer and the judge only add limits or drop excuses. The fuzzer's seeds are fixed.
`pause-during-recovery-stalls-a-minute` took 13 s in all, and 17 s with two copies and eight busy loops on one core.

The recovery model keeps a lost directory's launchers out of the next one. That is true of a new path, which is what the documents ask for. Without it, `mirrors-left-behind` finds a checkpoint with too few copies:
the directory is emptied in place while two old launchers and a salvage all run. That checkpoint was never confirmed.

The real `--from-copies` does accept the old path, where the old launcher's daemons make their stores again. So the model assumes more than the system ensures. In that trace a launcher that is already deposed
takes a whole new checkpoint, which its lapsed lease forbids, and the rebuilt record names data that is gone: a refusal, with nothing confirmed lost. On three real nodes, a salvage in place gave the right answer
with the old launcher running, woken during the salvage, and woken after it. Reading found one real hole, now closed: [the old launcher could overwrite the new record](../bugs/woken-launcher-overwrites-a-new-record.md).

Seed 7495874 is not mended. A salvage that is cut off from one of three stores fences the other two. One of those is wiped, and a launcher of the old record, which was not lost after all, goes on with it and the third.
It sweeps what the rebuilt record names, but loses nothing that was confirmed. A real store that restarts empty has a new identity and counts in no quorum, so the disk must be wiped under a live daemon.
To give that one a new identity too would halt a job of two nodes at the next loss, though the wiped store had all of its copies back.

## The fixes to mirrors and to the spool's pipe

Held, for root and for another user: their cases. For the other user also: mirrors wiped whole under a running job, twenty other jobs that start on the mirrors of one that commits every 50 ms,
and Python reading `gzip -dc` through a stop and a resume.

Broke, and fixed: [one read of a resized pipe was still short](../bugs/read-of-a-resized-pipe-is-short.md). So was [a cleaned mirror that another job renamed](../bugs/cleaned-mirror-is-renamed-by-another-job.md).

Changed tests: `no-disk-for-the-second-copy` only gained checks. `either-copy-lets-a-job-go-on` names its job, and is still refused for its older checkpoint.
The first of these and the three new cases for mirrors each fail with the fixes taken out.

## The sweep of lost stores, resting mirrors and small disks

Held, on four hosts: two nodes lost and the launcher killed at random moments, with a checkpoint every 300 ms. The mirrors' copies or the directory's were then deleted, and the job finished from the others.
So it did when the old launcher was stopped just before or just after it took a lost store's lock, and woke once a successor had committed. One that sleeps with the lock costs its successor that node.
`--from-copies` went on after one, two and three of four mirrors had been left out for failing. Not tried: any of this on NFS.

Broke: the limit on memory [halted jobs that fit and could commit](../bugs/job-that-fits-halts-for-small-mirrors.md). It is taken out, so `job-outgrows-its-mirrors` is open.

Weak: a mirror that is merely full is left out like a failing one, which doubles the load on another for five minutes. A quota is not seen at the start.

Changed tests: `only_the_owner_can_read_anything` counts the job's own identity file too, and checks its mode. `drain-takes-the-last-mirror` only gained checks.

## Two caveats that stay

- **The halt on a full disk** is not that of a failed checkpoint, which still only warns. It comes when the program's own write fails where we take room. Without it, programs
  [gave 0 with their output cut short](../bugs/committed-checkpoint-crowds-out-the-output.md), and to make room by deleting the checkpoint would undo a confirmation. This was read, and not run again.
- **A requeued job's old mirrors** are its second copy until it has committed elsewhere, and by then Slurm lets it start nothing there. Only another Slurm job, on the user's account, could empty them.
  That was not tried: `requeued-job-leaves-its-old-mirrors`.

## The warning for small stores

Held: its cases. A job of one node, or on an ordinary disk, gets no warning. One on 1.5 GiB is told of 374 MiB, and runs.
By reading, a silent or absent store delays the start by a few seconds at most and is then left out of the figure, and the stores' answers can never refuse a job.

Weak: a file system that reports no size, such as ramfs, is said to have room for 0 MiB, though its checkpoints commit. The job runs all the same.
The warning compares with all the memory that the program may use, so a small program gets it too.

Changed tests:

- `job-runs-on-beyond-its-mirrors` was rightly deleted. It asked for a halt where the documents promise that a job goes on with a warning when its disks are full.
  `job-that-fits-halts-for-small-mirrors` has the same heap on the same disks, and asks for the remedies at the start. It also checks that `--job-dir-is-replicated` then commits that heap.
- `job-outgrows-its-mirrors` has a larger heap and is open, which is honest. Its check of a repeated refusal is now a case of its own. But its other check, of a second whole checkpoint
  of 48 MiB after the loss of a node, is now in `job-that-fits-halts-for-small-mirrors`. The old limit on memory is given there as an option.
- `takeover-does-not-wait-after-a-slow-start` is right to try its remount again. Linux refuses to make a mount read-only while anything writes through it, and each beat writes a draft, links it and prunes.
  Against a live job, 3 of 1,713 such remounts failed, all as busy. Beats are 2 s apart, so a later try finds a gap. What the case demands is the same.

## Standbys, inherited locks and open volumes

Held: a worker and then the launcher killed under `flock` of a file, of a directory, shared, by a shell's descriptor and by `lockf`. Each job went on by the same command, by `resume` or by a standby, and none halted.
A requeue runs the same command again, but was not tried under Slurm. By reading, `run` blanks a finished record before it says where that is, so a standby cannot come between.

Broke, and fixed: [output to one's own file in a closed directory](../bugs/unreadable-output-halts-the-job.md) still halted the job.

Weak: a takeover halts while the old launcher is only paused, or NFS still keeps a dead machine's lock. A standby that is over 10 s early in a used directory gives the last job's status.
The stores' refusal of planted files was only read.

Changed tests:

- `scripts/campaign-endurance` had leaks added to the last third of a real run's figures. For memory, descriptors and threads it catches just what it did at 455349f. For one disk it needs 23, 23 and 17 MB where that needed 24, 19 and 17,
  so one store may grow 4 MB more. For all disks it needs 6 MB each where that needed 17, and the false alarm is gone.
- `unfollowed-child-strands-held-output` hides nothing by giving `--output-received`: nobody can know how much of a write reached a pipe, and the question is documented. But it looked only at the last line. It now compares every byte.
- `resized-disk-hides-a-store` and `committed-checkpoint-crowds-out-the-output` are as strict. The new flag only keeps `mount` from repeating the old options, and a failed resize still gives no verdict.
- `job-directory-can-be-renamed-by-others` asks for more than it did, and is rightly open. That safe places pass is now a unit test. No test looks for the warning itself.
- The tests of Slurm and ssh are skipped only where `id -un` fails, and say so.
