# `refused-resume-changes-the-hosts-that-from-copies-needs`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** A job stops on hosts 0, 1 and 2. A `resume` on hosts 0, 1 and 3 is refused for a changed input. The job's directory is then lost. `--from-copies` on the job's own three hosts is refused: it wants the disk of host 3, where the job never ran, or `--trust-copy`. ssh is imitated.

**Cause.** `give_back` did nothing, since only the mirrors were new and not the stores in the job's directory. Had it run, it would have named the present mirrors.

**Fix.** A new mirror now counts as a newcomer. `give_back` uses only former mirrors, and its copy of the record names all of those, even ones that it cannot reach.

**Test.** `tests/bugs/cases/refused-resume-changes-the-hosts-that-from-copies-needs`.
