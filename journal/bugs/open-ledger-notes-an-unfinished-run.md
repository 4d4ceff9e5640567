# `open-ledger-notes-an-unfinished-run`

**Found by** a model that tested batch scripts and wrote none of the guard.

**Showed.** A Python driver keeps its list of finished samples open, and ignores the run's status. The run is stopped. The driver should be ended before it adds the sample. It is ended only at its next `open`. The next submission skips the run, and gives 0 with 30 of 60 lines. So it is with a shell's `exec 3>>list`. It is also so with SQLite in WAL mode, and with `with open("out", "w") as f: f.write(os.popen(RUN).read())`: those two are not mended, and the case does not try them.

**Cause.** The watch sees only calls that name a file: `Step::of` in guard/rehearsal/step.rs makes no `Write` ("Only a copy's are noted"). The script is not ended at once, since a later step looks at a file, so `passes` is false. Read, and confirmed by the control.

**Fix.** The guard notes which files the script has open to write, other than standard outputs. A script with no leave for any step is ended before it writes to one. [One that has some leave](script-with-a-trap-notes-an-unfinished-run.md) is not held to that, and a store through a mapping is not seen.

**Cost.** Such a script is ended at a line for a log that it keeps open, as it already was for one that it opens anew.

**Test.** `tests/bugs/cases/open-ledger-notes-an-unfinished-run`.
