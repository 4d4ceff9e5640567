# A program that plainly could not be adopted was stopped first

**Showed.** A program with an `eventfd` was refused, and the `sendmmsg` that it was in returned a short count.

**Cause.** Every check came after the stop, and a stop ends a transfer.

**Fix.** Its descriptors, mappings, children and surroundings are first looked at while it runs (`look_ahead` in `adopt/src/lib.rs`), and again once it stands still.
The cases of failed adoptions now use a timer on CPU time, which shows only after the stop, so that they still test the way back.

**Cost.** Those are read twice, and a second attempt may name further obstacles.

**Test.** `tests/bugs/cases/refused-adoption-disturbs-a-call`.
