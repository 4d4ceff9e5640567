# `from-copies-takes-a-colleagues-job`

**Found by** a model that read the code while it mended related bugs.

**Showed.** A colleague's job runs on shared standing nodes. A user whose own job left nothing there runs `resume --from-copies`. That takes the colleague's job, since it is the only one, and fences it. The job halts, and its own directory is refused for good.

**Cause.** Only the user's own state directory could show that the job still had a directory.

**Fix.** A job of standing nodes that neither of the user's state directories knows needs `--job`. The refusal comes before any fence, and gives its command, working directory and id.

**Test.** `tests/bugs/cases/from-copies-takes-a-colleagues-job`.

**Cost.** So does the user's own job, if the state directory was lost with the launcher's machine.
