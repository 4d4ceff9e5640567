# `reinstalled-binary-disables-the-standby`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** The very same build is installed again while the standing daemons run, as by `pip install --force-reinstall` or a nightly `rsync`. Jobs start and run as ever. A launching machine then loses power. Each node says "cannot take the job over: No such file or directory", and the job lies dead.

**Cause.** crates/launcher/src/deputy.rs:186 runs `env::current_exe()`, which is now "tessellate (deleted)". Workers and the deputy itself are started as /proc/self/exe for this reason (crates/node/src/child.rs:15). Read, and confirmed by standby.log.

**Fix.** A deputy runs `/proc/self/exe`.

**Cost.** None.

**Test.** `tests/bugs/cases/reinstalled-binary-disables-the-standby`.
