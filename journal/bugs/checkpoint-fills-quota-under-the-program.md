# A checkpoint filled the quota under the program

**Showed.** As [on a full disk](checkpoint-fills-disk-under-the-program.md), the program exited 0 with lines missing.

**Cause.** A store cannot see a quota until it has used it up, and the program's writes failed meanwhile.

**Fix.** Such a call waits until the checkpoint has been committed or swept away, and is made again: see `files/room.rs`.

**Test.** `tests/bugs/cases/checkpoint-fills-quota-under-the-program`, and `a_call_that_finds_no_room_is_made_again_only_while_some_may_return`.
