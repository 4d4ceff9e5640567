# `superseded-run-deletes-the-only-copy`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** under `--binary xz`, a script lists the files that are not packed yet, and gives the list to xz. It is stopped by SIGTERM at the third file. xz has by then made a.fq.xz and b.fq.xz, and removed a.fq and b.fq. The same command should pack the third, as it does natively. It deletes a.fq.xz and b.fq.xz, discards the checkpoint that held them, and ends with status 0. No copy of the two files is left anywhere. The warning says only that the step starts afresh. Any tool that replaces a file by a new one is exposed: `sed -i`, `pigz`, `zstd --rm`.

**Cause.** crates/launcher/src/resume.rs:239 calls `remove_own_files` (crates/rollback/src/saved.rs:115). That deletes each file that the run made or emptied, but does not bring back what the run deleted or replaced. So half of the run is undone. Confirmed by the warning, and by reading.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/superseded-run-deletes-the-only-copy`.
