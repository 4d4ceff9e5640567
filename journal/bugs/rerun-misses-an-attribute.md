# `rerun-misses-an-attribute`

**Found by** a model that tested clients and repeated commands, and wrote none of that code.

**Showed.** The program reads an extended attribute, which changes during a stop. The same command gives the old answer, with status 0.

**Cause.** `getxattr` noted only that the file was there.

**Fix.** A checkpoint has a hash of each `user.*` value, and list of such keys, that the program has asked for, up to 20,000. The same command is refused if one differs. The other kinds are the machine's, and change with each copy.

**Cost.** That refusal. `resume` goes on.

**Test.** `tests/bugs/cases/rerun-misses-an-attribute`.
