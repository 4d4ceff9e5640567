# `replayed-sweep-ignores-the-rounding-mode`

**Found by** a model that wrote none of the code, testing visits and the interpreter.

**Showed.** four threads total a table of 512 doubles, each under a mutex of its own. They do so by lrint(), rounding down and up in turn, so the totals are 1000 and 1100. On four nodes nearly half of them are wrong, such as 1058, and the status is 0. A second build, at plain -O2, casts each value to long and then calls fetestexcept(FE_INEXACT). The flag is lost. Default options show it too. `--placement spread` only makes the run shorter.

**Cause.** crates/visit/src/replay.rs:82 and :119. A stretch of a sweep is replayed if its general registers and bytes are as before, and it used no vector register. MXCSR is no part of that: it is neither compared nor brought up to date. But `cvtsd2si mem, reg` and `cvttsd2si mem, reg` use MXCSR and name no vector register (crates/interpreter/src/op.rs:168). So a replay gives the result of the old rounding mode, and raises no flag. Read, and confirmed by the control and by `--visits never`.

**Fix.** A stretch is kept for replay only if each of its instructions is known to use nothing but general registers, flags and memory (`Op::is_general`). That is a list of what is allowed, where the old test looked for vector registers.

**Cost.** A stretch with any other instruction is interpreted each time.

**Test.** `tests/bugs/cases/replayed-sweep-ignores-the-rounding-mode`.
