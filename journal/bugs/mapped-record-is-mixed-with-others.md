# A mapped record became a mixture of two writers'

**Showed.** Another process rewrote a record, and then the program did, through a shared mapping. The file got some bytes of each, and the status was 0.

**Cause.** Only bytes that differ from [their baseline](shared-mapping-reverts-others-writes.md) are saved, so those of the new record that equalled the
first were taken for untouched.

**Fix.** If both have changed one byte to different values, and the other has also changed bytes that the program seems not to have, the job halts.

**Test.** `tests/bugs/cases/mapped-record-is-mixed-with-others`.

**Cost.** That halt. A comparison cannot say whether the program stored to those bytes, so either choice could be wrong. Where no byte shows that both
wrote, the bug remains: `mapped-store-of-old-value-is-lost`.
