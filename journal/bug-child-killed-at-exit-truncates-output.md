# child-killed-at-exit-truncates-output

**Showed.** A program wrote to `popen("gzip")` and returned without `pclose`. The result was cut short, with status 0.

**Cause.** Children were killed at the program's end, before its descriptors were closed.

**Fix.** The descriptors are closed first. The job waits up to 5 s for all descendants, and then leaves them running, as Linux does. A small relay passes on what they still write to held output. [Another](bug-daemon-with-piped-input-keeps-job-from-ending.md) feeds them piped input.

**Test.** `tests/bugs/cases/child-killed-at-exit-truncates-output`.

**Cost.** A program that leaves a daemon ends 5 s later. Children no longer have `SIGKILL` as their death signal: a reaper process does that work.
