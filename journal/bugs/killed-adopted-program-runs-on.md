# `killed-adopted-program-runs-on`

**Found by** a model that wrote none of the code, testing leads in the cluster.

**Showed.** A script starts a program, which is then adopted. The script ends it with `kill -9`, as `timeout -s KILL` would, sees status 137, and tries again 10 s later. The killed program is still running as the job, and nothing says so. Both add their line, so the result has it twice.

**Cause.** Nothing watches the stand-in. crates/adopt/src/proxy.rs:28 meets its death only at the job's end, and ignores it. Read, and confirmed by the outcome.

**Fix.** The launcher watches its pipe to the stand-in, and halts the job when that dies. The checkpoint stays, for `resume`.

**Test.** `tests/bugs/cases/killed-adopted-program-runs-on`.
