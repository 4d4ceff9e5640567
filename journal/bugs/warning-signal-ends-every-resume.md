# `warning-signal-ends-every-resume`

**Found by** a model that tested the fixes to processes and wrote none of them.

**Showed.** A program exits with 3 on SIGUSR1, a scheduler's usual warning. Every `resume` gave it that signal again, so it could never finish.

**Cause.** The fix for `signal-is-lost-with-the-launcher` passed each logged signal to every later launcher, even after the program had failed.

**Fix.** When a program fails and its checkpoint is kept, a record in the undo log cancels the signals since, and the launcher names them. A program that dies of a signal has those of that number cancelled. A first try wrote the record after the log had been sealed, and `resume` took the log for damaged.

**Cost.** Nothing tells whether a signal caused a failure. So after any failure the user must send again those that the program needs, as with 0.2.0.

**Test.** `tests/bugs/cases/warning-signal-ends-every-resume`.
