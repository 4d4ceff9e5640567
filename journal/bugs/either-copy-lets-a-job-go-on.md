# A job did not outlast its directory

**Showed.** Over ssh with default options, `resume --from-copies` found no checkpoint once the job's directory was lost.

**Cause and fix.** Those of [both copies in one directory](both-copies-in-one-directory.md).

**Test.** `tests/bugs/cases/either-copy-lets-a-job-go-on`.
