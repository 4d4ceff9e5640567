# prefixed-pause-swaps-on-amd

**Showed.** On an AMD EPYC, the test that holds the run-ahead interpreter against the CPU failed every time, at `pause`.

**Cause.** AMD runs `f3 41 90` as `xchg rax, r8`. Intel, and our decoder, take it for `pause`. It could only have spoiled a guess at what to prefetch.

**Fix.** After a `pause` with any further prefix, the interpreter claims to know neither register.

**Test.** `the_interpreter_and_the_cpu_agree` in `crates/runahead`, unchanged. It shows this only on AMD.
