# MUNGE's settings were missed in an included file

**Showed.** Slurm.conf names MUNGE's socket in a file that it includes, or has a comment in Latin-1. MUNGE is silently not used, and another user's daemon gets the key.
If an included file has `AuthType=auth/slurm`, and MUNGE runs only on the launcher's machine, no node can start. b3363f6 ran that job.

**Cause.** `hosts/src/munge.rs` follows no `Include`, and takes a file that is not UTF-8 for an empty one.

**Fix.** The configuration is read with its `Include` lines followed, and bytes that are not UTF-8 are passed over.

**Test.** `tests/bugs/cases/included-slurm-settings-are-missed`.
