# Writing zero to the GS base crashed translated code

**Showed.** A program that set its GS base and put it back to zero died of SIGSEGV at its next use of a split page.

**Cause.** Translated code finds its slots through GS, which we pointed at them only once for each thread.

**Fix.** GS is pointed at them on every entry to translated code, and is zero again whenever we resume native code. Between a jump out of translated
code and the next trap, `RDGSBASE` still shows our address in place of zero.

**Test.** `tests/bugs/cases/zero-gs-base-crashes-translated-code`.
