# `own-lock-has-another-pid-after-a-resume`

**Found by** a model that wrote none of the code, testing checkpoints, resuming and upgrades.

**Showed.** A program locks a file. It asks by F_OFD_GETLK who holds it, and by SO_PEERCRED who is at the other end of its own socket pair. Both answers should be the program's pid, and they are at first. After a stop and a `resume` both are the new launcher's real pid, so the job takes its own lock and its own socket for a stranger's. tests/guests/descriptors.c fails so after any resume.

**Cause.** crates/origin/src/files/control.rs:110 passes the kernel's `l_pid` on as it is, and nothing looks at the answer of SO_PEERCRED. Read, and the outcome fits.

**Fix.** Both answers go through `id_of`, which gives the program's name for the launcher and for each command.

**Test.** `tests/bugs/cases/own-lock-has-another-pid-after-a-resume`.
