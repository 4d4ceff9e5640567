# `resume-kills-a-child-again`

**Found by** a model that tested the fixes to processes and wrote none of them.

**Showed.** A forked child is killed just before the launcher. Every `resume` killed it again.

**Cause.** The fix for `signal-is-lost-with-the-launcher` logged SIGKILL, and held back other fatal signals only for the program itself.

**Fix.** SIGKILL is not put in the undo log. A new launcher repeats any other signal only once it would not kill, for a child too.

**Test.** `tests/bugs/cases/resume-kills-a-child-again`.
