# `refilled-errors-lack-what-was-copied-there`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** A program puts a line on standard error by `sendfile`, or `copy_file_range`. After a stop and the same command, that line is missing between the others, with 0 and no warning.

**Cause.** Those calls seem to pass by `ErrorFile` in crates/streams/src/errors.rs, so the copy counts as whole. Inferred from the control.

**Fix.** A copy from a file to standard error's file is made by a read and a write, of 64 MiB at most.

**Test.** `tests/bugs/cases/refilled-errors-lack-what-was-copied-there`.
