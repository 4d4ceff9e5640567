# `closed-output-dismisses-the-pipeline-guard`

**Found by** a model that tested these fixes and wrote none of them.

**Showed.** A regression; 10ef0cda holds. The script is `set -e; tessellate run ... | tee log; cat out >>results; rm input`. The program closes standard output, as it would by `freopen` to a file, and a checkpoint follows. The run stops. The script publishes half a result, and removes the input.

**Cause.** `close_if_delivered` in crates/streams/src/release.rs has the guard drop that pipe, and `hides_status` in crates/hosts/src/guard/family.rs goes by the pipes that are left. So the guard believes that `set -e` will see the status. Read, and confirmed by the control.

**Fix.** The guard remembers that the run has closed a pipe on its standard output or error, and then takes its status to be hidden.

**Test.** `tests/bugs/cases/closed-output-dismisses-the-pipeline-guard`.

**Cost.** A script that collects such a run's output by `$(...)` is ended too, where it could have tried again.
