# `refused-resume-changes-the-hosts-that-from-copies-needs`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** A job stops on hosts 0, 1 and 2. A `resume` on hosts 0, 1 and 3 is refused for a changed input. The job's directory is then lost. `--from-copies` on the job's own three hosts is refused: it wants the disk of host 3, where the job never ran, or `--trust-copy`. ssh is imitated.

**Cause.** The refused launcher marks the mirrors with its own set of stores. `give_back` (crates/launcher/src/commit/opening.rs:151) does not get the old set back. Only read.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/refused-resume-changes-the-hosts-that-from-copies-needs`.
