# `abandoned-command-gives-status-zero`

**Found by** a model that fixed a bug near it, by reading.

**Showed.** The program reads one byte from each of several commands. A checkpoint lets them finish. `pclose` then gives 0, before and after a resume.

**Cause.** The status that was kept is that of the whole run.

**Fix.** When a feed begins, the origin notes how its command would end if the pipe were closed. That is certain for one program, or a plain pipeline under `sh -c`, whose writer leaves SIGPIPE alone. It is [tried](tidy-command-is-taken-to-die-of-sigpipe.md) for one that only seems to tidy up. If the pipe is then closed unread, `wait` gives that ending, also after a resume. For any other command the job halts at the `wait`. A pipe that is still empty gets no feed, since its writer may not be there yet.

**Cost.** That halt, as for a script, or for Python, which ignores SIGPIPE. `--rerun-children` goes on with the status of the whole run. `Table` has a new field.

**Test.** `tests/bugs/cases/abandoned-command-gives-status-zero`.
