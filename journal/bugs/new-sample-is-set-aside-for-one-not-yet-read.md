# `new-sample-is-set-aside-for-one-not-yet-read`

**Found by** a model that tested clients and repeated commands, and wrote none of that code.

**Showed.** The script stages a sample as `in`. The tool patches it, or moves it to `in.bak` and begins a new one, and reads it only after a stop. The script is given again with another sample. The job sets that aside, with a warning, and gives the first sample's answer with status 0.

**Cause.** identity's `used_up` has only what was read before it was changed, so check.rs `check_used_up` passes. Only read.

**Fix.** Where the job has edited an older file in place, or has moved one away and used its name, the same command must find its first bytes, what the job left, or nothing (`regard_restaged_inputs`).

**Cost.** That refusal. Move the file away, and the job goes on with what it first found.

**Test.** `tests/bugs/cases/new-sample-is-set-aside-for-one-not-yet-read`.
