# Gathering a very wide heap panicked

**Showed.** A node that owned part of 1.2 million extents panicked at a gathering: "a message of 17770799 bytes is too large to send".

**Cause.** It offered all of its extents in one message, and a message had to fit one frame of 16 MiB. The list of touched extents for a
large `munmap` had no bound either.

**Fix.** An offer names only the hottest 262,144 extents. And [the mesh carries messages of any size](checkpoint-of-many-threads.md).

**Test.** `tests/bugs/cases/gathering-a-wide-heap-panics`. That takes a minute. `a_message_that_is_too_large_for_a_frame_keeps_its_place`,
in `crates/net`, is quicker.
