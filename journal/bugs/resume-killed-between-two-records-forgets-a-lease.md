# `resume-killed-between-two-records-forgets-a-lease`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The launcher is killed, and one standing node refuses calls, which from outside is the same as a firewall before a live one. `resume` is killed between two writes of the record. The next `resume` runs the program at once, within that node's lease of 8 s. No wrong answer was seen.

**Cause.** crates/launcher/src/resume.rs:252 to 268. One write drops the node from the record, and only a later one sets `may_have_rival`. Confirmed by the place of the kill.

**Fix.** The opening sets `may_have_rival` before the swap that drops an absent node.

**Test.** `tests/bugs/cases/resume-killed-between-two-records-forgets-a-lease`.

**Cost.** If that opening fails, the next `resume` waits 10 s.
