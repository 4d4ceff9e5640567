# A rollback repeated a write to a device

**Showed.** A job raised a count on a disk, went back to its checkpoint, and raised it again.

**Cause.** Writes to devices were neither undone nor noted.

**Fix.** The first such write after a checkpoint is logged (`will_send` in `origin/src/files/outside.rs`), and going back past it halts the job. Terminals, standard error,
`/dev/null`, `zero`, `full`, `random`, `urandom` and `kmsg` are left out.
