# A stop and a resume on a stalled disk

One trial of the fault campaign failed. After a hang-up, the job took 11.2 s to stop and run again, against a limit of 10 s. The answer was right. Of that time, 6.7 s
passed between the new launcher's claim of the job and its first workers. The host had a load of 45, and we guessed at slow syncs, but the history holds no times of syncs.

## What happened

The kernel's log had the evidence. Just as the hang-up came, a second trial on the same host ended, and a third was set up. That work runs no job, but uses the same disk.

| | Earlier in that campaign | During the stall |
|---|--:|--:|
| Deleting a trial's disk images and files | 0.3 s | 4.3 s |
| Making and mounting the next trial's first disk | 0.14 s | 5.1 s |

It was done 0.2 s before the resumed launcher showed its workers. So the host's disk was 13 to 37 times slower than usual for those ten seconds, for everybody. We do not know what made it so.

We had two other suspects. The launcher did not wait out its predecessor's lease, which takes 12 s. Nor did a store miss the roll call, whose patience is 5 s, since all four were members of the next epoch, and there was no second attempt.

## Why it mattered so much

We logged every sync with a preloaded library. A stop and a resume are little else: with 150 ms added to each sync, over 97% of the stall was spent inside one. Many were needless.

- **A store synced four directories after every change**, in case those above the job's own were new. A comment said that they cost nothing if they are not. But ext4 asks the disk to flush
  for each, and one of the four may be on another file system. Now those above are synced once, before the job's lock file is made. Whoever finds that file knows that it has been done, even if an earlier attempt died.
- **The file by which `tessellate jobs` finds a job was written and synced again at each commit**, even when it said the same. Now it is left alone, unless it is also a witness of the job's revision.

These are the stalls after a hang-up with 150 ms added to each sync, on a shared host. Old and new took turns, with three seeds and two hang-ups each. The larger figures are probably stops that had to wait for a checkpoint under way.

| | Stall, s | Syncs on all machines |
|---|---|---|
| Before | 13.2, 15.3, 20.6, 23.3, 14.7, 24.3 | 253 to 512 |
| After | 8.9, 10.0, 13.7, 13.8, 9.6, 13.4 | 159 to 238 |

About 60 syncs in a row remain, and each that we looked at orders two steps of the commit or of the undo log. So a disk that takes a sixth of a second to sync still breaks the limit, and the
promise now says that it depends on the disk. We cannot say whether the failed trial would have passed with this change. Its limit is as it was.
