# `adopted-vdso-is-taken-for-generated-code`

**Found by** a model that was mending other bugs.

**Showed.** On some of a machine's cores, every adopted program halted at its end, for generated code with `rdpid`.

**Cause.** A regression from [`generated-rdpid-names-another-core`](generated-rdpid-names-another-core.md). The program's copy of its kernel's vDSO has no file, and has that instruction, which it no longer reaches.

**Fix.** That copy is known by its header, and is not searched. A mark would have missed the jobs that an earlier release adopted.

**Cost.** None.

**Test.** `tests/bugs/cases/adopted-vdso-is-taken-for-generated-code`.
