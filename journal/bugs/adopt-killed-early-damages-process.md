# adopt-killed-early-damages-process

**Showed.** `kill -9` of `adopt`, while it asked the kernel about each thread, crashed the program.

**Cause.** A borrowed thread had our registers and all signals blocked, and only the tracer could put them back.

**Fix.** The thread makes the call from a few bytes of our code, in the padding of its vDSO. If it runs on, that code restores its mask and registers from its stack, and repeats any call that it was waiting in. The steps are ordered so that each leaves it a way back.

**Test.** `tests/bugs/cases/adopt-killed-early-damages-process`.

**Cost.** A process whose vDSO cannot be written is refused. After a failed adoption those bytes stay there, unused.
