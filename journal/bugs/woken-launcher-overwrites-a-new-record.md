# A woken launcher could overwrite a new record

**Showed.** In a test of the record alone. A launcher is paused, its directory is deleted, and `run` or `resume --from-copies` begins again at the same path. If the sleeper wakes while the new record
has the version that its own had, its swap succeeds. The new launcher is then deposed, and its checkpoint lost.

**Cause.** A swap compared only the version's number, and a new record counts from 1 again.

**Fix.** A swap is refused if that version is sound and differs from the one that its writer last saw. A launcher that knows itself deposed tries no swap.

**Test.** `a_writer_that_slept_while_the_record_was_begun_again_is_refused`.

**Cost.** One more small read for each swap.
