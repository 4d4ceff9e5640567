# `superseded-run-deletes-the-only-copy`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** under `--binary xz`, a script lists the files that are not packed yet, and gives the list to xz. It is stopped by SIGTERM at the third file. xz has by then made a.fq.xz and b.fq.xz, and removed a.fq and b.fq. The same command should pack the third, as it does natively. It deletes a.fq.xz and b.fq.xz, discards the checkpoint that held them, and ends with status 0. No copy of the two files is left anywhere. The warning says only that the step starts afresh. Any tool that replaces a file by a new one is exposed: `sed -i`, `pigz`, `zstd --rm`.

**Cause.** `give_up_if_superseded` deleted each file that the run had made or emptied, but did not bring back what the run had deleted or replaced. So half of the run was undone.

**Fix.** A run that is given up removes no file. Its files stay, as those of a native run that was killed.

**Cost.** A half-written file of the old run stays too, unless the script removes it.

**Test.** `tests/bugs/cases/superseded-run-deletes-the-only-copy`.
