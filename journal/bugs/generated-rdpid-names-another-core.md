# `generated-rdpid-names-another-core`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** A pinned thread runs `rdpid` in code that it has generated, and is told the number of its node's real core.

**Cause.** That instruction cannot trap, and only files were searched for it.

**Fix.** If the job could be misled, generated code is searched when it is unmapped or loses the right to run, and when the program ends. The job halts if it has `rdpid`. Stacks and the program's own segments are left out, since any bytes turn up in data.

**Cost.** A new halt, which may come late. Each such call asks the origin, and may read the code.

**Since.** [A search before each run](overwritten-rdpid-is-not-noticed.md) has replaced that.

**Test.** `tests/bugs/cases/generated-rdpid-names-another-core`.
