# `program-ends-before-its-signals-are-repeated`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The program counts one real-time signal, and prints the count at a higher one. Ten are sent, half a second apart, and it acknowledges each. A worker is killed. A second after the recovery the higher signal is sent. It overtakes the repeats, so the program prints about 3 for 10, with status 0. Linux gives the lower signals first.

**Cause.** crates/tasks/src/outside.rs:113 spaces the repeats as they first came, although queued signals cannot merge. Line 86 holds a new signal back only behind repeats of its own number. Nothing keeps the program from seeing later events meanwhile, nor from ending with repeats still owed. Read; the outcome fits it.

**Fix.** Real-time signals of one number are repeated with no gap. A new signal waits behind all repeats, unless it kills. A repeat that the program was ready for bars later ones until it is ready again. A process that exits while such a one is owed halts the job.

**Cost.** That halt. After a recovery, a new signal that has a handler may wait until the program has caught up with the earlier ones.

**Test.** `tests/bugs/cases/program-ends-before-its-signals-are-repeated`.
