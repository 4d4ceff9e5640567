# Attempts to break the fixes to commits and takeovers

Each case was run again, and the takeover's waits, the stand-in stores, the strikes, the stamps and the record's second key were read for holes. None was found by reading.

`resume-over-ssh-waits-out-a-dead-lease` had under 2 s to spare. [The wait is now skipped](bug-resume-over-ssh-waits-out-a-dead-lease.md) where the old daemons are seen to be dead.

Broke, and open: `killed-resume-ties-job-to-the-wrong-nodes`, and `checkpoints-are-not-placed-by-free-space`. The second is what is left of
`disks-of-the-advised-size-hold-no-checkpoint`: the advice and `doctor` are now right, but a job needs as much room as it did.

Changed tests: `doctor`'s now want a fault where they wanted a warning, which is stricter. Their healthy disk grew to 380 GiB, and a new test pins the limit on the old one of 100 GiB. No case had its body changed.

## The skipped wait

Tried: an old daemon that is stopped, with its worker alive, and new daemons in another pid namespace. Both resumes waited 8 s. By reading: a reused pid, another machine and a store that missed the mark
all mean a wait, a worker dies with its daemon, and a recovery waits for a cut-off node before it drops it from the record.

Broke, and fixed: a resume does not, so [one that was killed forgot the lease](bug-killed-resume-forgets-a-live-lease.md). That was at 13fc655 too.

Changed test: `only_the_owner_can_read_anything` counts 11 paths and not 10. The new one is the daemon's note, and its mode is checked like the others', so the test is as strict.

`killed-resume-forgets-a-live-lease` kills its first resume after 6 s. It still fails at 13fc655, where the program ended 6.1 s into the lease.
