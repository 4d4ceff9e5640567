# `woken-machines-child-overwrites-the-result`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** A job with --rerun-children is running a command that ends with `>result`, which is safe to run again. The launching machine stands still, as a virtual machine may. A node takes over by itself, runs the command again, adds to the result, and finishes with 0. Then the machine wakes. Its old command goes on, and replaces the finished result with its draft. `status` still says finished, with 0. docs/files-and-failures.md admits that such children run on, and says to make sure that the old machine is down before you resume. The default standby asks nobody.

**Cause.** crates/launcher/src/deputy.rs:105 passes --rerun-children to a takeover that no person has checked. Nothing holds the old launcher's commands to its lease, though it traces them. Read, and confirmed by the outcome.

**Fix.** The tracer of a command holds every system call while the launcher's lease has lapsed. A launcher that finds itself deposed then kills the command.

**Cost.** Commands pause with the program while the record is out of reach. One that cannot be traced is still not held, nor is a store to a mapped file.

**Test.** `tests/bugs/cases/woken-machines-child-overwrites-the-result`.
