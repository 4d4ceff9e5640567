# A failed adoption cut a `sendmmsg` short

**Showed.** An adoption was refused half way through a blocking `sendmmsg`. It counted a message of which only a part had gone.

**Cause.** [The code that finishes a call](failed-adoption-cuts-write-short.md) added one count, and this call has a length for each message too.

**Fix.** The call for the rest is made on copies of the messages, the first cut down to what is left of it. Their lengths are then added to the program's own
(`mend_messages` in `adopt/src/transfers.rs`).

**Cost.** The planted code grows from 95 bytes to 127. To spare the thread's stack, at most 256 further messages are sent, and the count says so (`adopt-cuts-a-message-short`).

**Test.** `tests/bugs/cases/failed-adoption-cuts-sendmmsg-short`, which now also has many messages and a second refusal, and checks what arrives.
