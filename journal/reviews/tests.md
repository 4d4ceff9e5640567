# Tests and fixes that were checked beside the promise check

[The promise check](../proof/promise-check.md) has the runs.

## Three fixes that were checked beside it

Each held for its own case, and missed a neighbouring one.

| Fix | What it missed |
|---|---|
| bdfc93d, of a short release to a log | `others-bytes-pass-for-a-release-in-place` |
| af8ff67, of the warning of lines set aside | `set-aside-warning-leaves-an-appended-log` and `second-rollback-cuts-set-aside-warning` |
| 4d37f89, of a MUNGE that Slurm does not use | `included-slurm-settings-are-missed` |

## Tests that no longer excuse a failure

- The fault campaign limits every stall, and traces a checkpoint to the epoch in which it was asked for. That found `pause-during-recovery-stalls-a-minute`. `resume --from-copies` always takes just over 10 s,
  since it cannot know that the old launcher is dead, so it has the limit of a silent cut-off.
- Three tests of an old directory give the witnesses 5 s again, where they had come to accept any one report within 5 s of another. Only a slow sync of the test's own makes that longer.
  They fail if one report is 6 s late, and pass on a disk that stands still for 3.5 s in every 5.
  A second reader found them as strict as at 13fc655 on a healthy disk: the wait no longer depends on what the launcher does, and the checks after it are the same.
- The recovery model fails on every broken promise. Of the million seeds from 7000000, four do: 7123360, 7226084, 7495874 and 7834385. Each has the combination of
  `from-copies-trusts-a-rolled-back-disk`. In 7495874 the old launcher, which was not stopped, deletes the checkpoint of the rebuilt record.
- The instruction fuzzer holds all seeds to its limit on joins, which is one for four misses. Four of eight new ranges of 12,000 exceed it, with at most 0.27, and none gave a wrong result.
  Most joins are of string moves. That costs only speed, and is not fixed, so a long run may end in "too many are joined in all".

## Tests that had been changed by 3577603

Someone who wrote none of the changes read them, and ran each case. All are at least as strict as before, but for one small gap.

| Test | Changed by | Verdict |
|---|---|---|
| `unreadable-output-halts-the-job` | 9bad547 | Stricter: it only gains a check. It fails at 455349f |
| `unfollowed-child-strands-held-output` | 9bad547 | Stricter: it compares every byte, where it looked at the last line. It still demands status 125 |
| `job-that-fits-halts-for-small-mirrors` | 9bad547 | Stricter: it only gains two checks |
| `adopt-cuts-copy-short` | 9bad547 | Stricter: it fails at 455349f, and now also if the call for the rest asks for too much. Its copy no longer ended at the end of the file; it now tries both |
| `overwritten-program-changes-in-mid-run` | 4712b1a | As strict again as before 3bde747 let it end at a halt: it fails, with the library, if code that has been read is not kept |
| `split-page-stops-following-its-file` | 4712b1a | Stricter: the first run is the same, and the second fails without the new guard. It does not try a split ahead of a striding thread |
| The seeded bug `dropped-copy-supplied` | 53f043e | The same bug: only the test for a dropped copy goes, and the other is always false in the models. The model checker and the simulator both catch it |

d66acd1 adds a case, and changes none.
