# replayed-signal-comes-before-its-handler

**Showed.** A recovery killed the program with a signal that it had handled.

**Cause.** Signals were repeated at the new epoch's first instruction.

**Fix.** One that the program had withstood waits until it has a handler, is ignored or is asked for by `sigwait`. Checkpoints hold those that wait. Signals from the job's own children are not repeated.

**Test.** `tests/bugs/cases/replayed-signal-comes-before-its-handler`.

**Cost.** A saved process has three more fields.
