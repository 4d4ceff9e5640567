# Adoption dropped `no_new_privs`

**Found by** a model that followed up old suspicions and wrote none of that code.

**Showed.** A program under `setpriv --no-new-privs` was adopted from another shell. A command that it then started lacked the flag.

**Cause.** Commands are children of the launcher, and have its flag.

**Fix.** `adopt` takes the flag if any thread of the program has it. It is not stored, so after a `resume` commands have that shell's, as in any job.

**Cost.** The `ssh` or `srun` of such an adoption can use no set-user-id helper.

**Test.** `tests/bugs/cases/adopt-drops-no-new-privs`.
