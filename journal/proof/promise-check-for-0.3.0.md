# The promise check at fea5098a

A model that wrote none of the code repeated the check of all 138 promises, on six cores of a host that also ran the full tests.
**25 were broken, all by known issues.** 87 held in the records, 24 held only in a case of `tests/bugs`, and two were not exercised: `overnight` needs 32 machines, and `cpu-features` two kinds of CPU.
No new bug was found. No fault trial gave a wrong answer, lost confirmed work or recovered late. *Held* covers only the clauses that these runs reach.

| Run | Seeds | Trials | Faults | Outcome |
|---|---|--:|--:|---|
| `tools/promises/check`, with 99 of its 130 kinds of fault | 77410 | 39 | 152 | 38 held, and one met the check's own race (below) |
| The same, `--unattended`. The second seed had only warnings, outages and reboots | 77411, 77412 | 20 | 43 | All held |
| A bank under drains, joins, stops, kills and pauses, with 23,174 answers | 77410-77419 | 10 | 140 | All held |
| Small trials of other promises; random mappings against a native run; guests on three boot ids | Mappings: 1-5, 300-304 | 17; 10; 7 | 44, and 100 signals; 4; 0 | All held |
| Cases: all 42 of `open.txt` and `limits.txt`, and 55 of mended bugs | | 97 | | No mended bug came back. 40 known ones showed, two only when repeated |

The broken promises follow, each with a case that showed it. The README's known issues have the other cases.

- **Data and answers:** `no-data-loss` (`resume-empties-an-output-at-the-last-instant`), `only-time` (`standard-error-repeats-on-a-pipe`), `no-known-wrong` (`overwritten-rdpid-is-not-noticed`), `order-one-node` (`threads-on-one-node-have-no-global-order`), `copied-mapping` (`another-users-store-to-a-large-mapping-is-undone-unseen`), `files` (`resume-parts-a-deleted-file-from-another-users-reader`), `adopt` (`failed-adoption-hides-a-count-at-a-late-reset`), `allocator` (`fixed-mapping-lands-on-a-block`), `as-linux` (`untraced-kill-0-on-a-terminal-reaches-the-script`).
- **Going on after a stop:** `same-command` (`parameter-from-the-jobs-name-gets-anothers-answer`), `held-to` (`rerun-misses-the-end-of-a-file-opened-to-append`), `workflow` (`engines-deletion-passes-for-a-collectors`), `awaited-file` (`java-that-waits-for-a-file-is-refused`), `resume` (`takeover-from-afar-halts-at-file-with-other-links`), `from-copies` (`from-copies-needs-a-node-that-is-still-awaited`).
- **Progress:** `no-hang` and `stalled-disk` (`call-waits-behind-a-stuck-cut`), `finishes` and `keeps-saving` (`no-checkpoint-while-child-computes`), `forked-child` (`outsider-cannot-signal-child-after-resume`), `child-input` (`peek-at-zgrep-halts-the-job`), `runs-again-soon` (`python-starts-slowly-under-random-splits`, which also showed when repeated by itself).
- **Resources and access:** `memory-budget` (`pages-unmapped-in-a-conversion-leave-records`), `disk-bounded` (`requeued-job-leaves-its-old-mirrors`), `own-directories` (`job-directory-can-be-renamed-by-others`).

Two known issues did not show, and are not counted as broken: `marker-before-a-kept-status-skips-the-run` held in 5 runs of 5, and `rollback-on-nfs-loses-a-first-line-in-the-instant-of-its-cut` in 4 of 4. Both had just been fixed, as their pages say, and the lists had not caught up.

Trial 77410-013 reported `finishes` and `right-answer` broken, and is not counted. The check made its stop file while the array's other task was still starting again, and that task was refused, as the changelog says for a name that has come since the job looked. A small trial without Slurm did the same: 125 if the file came before the rerun, and then 0 from `resume`; 0 if it came after.

Eight commits changed the code after that one, mostly in the guard of batch scripts and in fresh starts. The check was not repeated on them.

## Twice more

| At | By | Outcome |
|---|---|---|
| 874a1f7a | Another model that wrote none of the code | 32 of 138 broken, by known issues and by five new bugs in restores and under disk faults, which are mended but for `failed-job-disk-makes-the-jobs-rewrite-its-input`. Two were not exercised. All 139 trials of node faults held, with 892 faults, as did 140 upgrades, of which two halted as documented. 1,549 trials of the operator's commands under disk faults gave no wrong answer |
| 695c7fda | Its scripts, for ten minutes, from seed 66101 | Its table had 27 broken, and four not exercised. That counts only the known issues that the scripts map to a promise, so it is too low. No trial of node faults gave a wrong answer or lost confirmed work. Three showed [a bug in joining](../bugs/failed-join-keeps-the-next-node-out.md). One mended case showed again, since the binary was not named `tessellate`, by which the guard knows a run in a script's text |

Five commits changed the code after that, and the check was not repeated on them.
