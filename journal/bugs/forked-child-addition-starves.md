# forked-child-addition-starves

**Showed.** A child's atomic additions to a counter that its parent's threads kept adding to hardly ever took effect.

**Cause.** The instruction was run again whenever the word had changed.

**Fix.** A sum or an exchange is applied to whatever the word holds. The instruction is then run again on that value, only for its registers. A compare-and-swap loop can still lose for long, as can `lock and`, `or` and `xor`.

**Test.** `tests/bugs/cases/forked-child-addition-starves`.
