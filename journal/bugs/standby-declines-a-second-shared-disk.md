# `standby-declines-a-second-shared-disk`

**Found by** the model that wrote the check of a standby's paths, by reading the promise check's rig. No release had it.

**Showed.** The job's directory was on one shared file system, and the working directory on another that names no server. Every node declined to take the job over.

**Cause.** Only the job's directory held a token.

**Fix.** The launcher also leaves one, as an extended attribute, on each further file system that its command names (`hostfs/src/world/token.rs`).

**Cost.** That directory's change time moves. A killed launcher leaves its attribute, under one of 16 names. Two jobs in one directory may take the same name, and then one has no standby.

**Test.** `tests/bugs/cases/standby-declines-a-second-shared-disk`.
