# `rerun-ignores-growth-of-a-list-that-a-child-touched`

**Found by** a model that tested workflow engines and repeated commands, and wrote none of that code.

**Showed.** The program's helper has `touch excluded; sort -u excluded`. After a stop the user adds a line to that list. The same command gives 0 and the answer without it.

**Cause.** `Usage` is one ordered value, and `Left` outranks `ByChild` (crates/identity/src/file.rs:27), so the read is forgotten. Growth then passes for a shared log's (check.rs:179, 185). Only read.

**Fix.** An input notes that a child has read it. The same command then excuses no growth.

**Cost.** The same command is refused if others add to a log that a child both read and wrote. `resume` goes on.

**Test.** `tests/bugs/cases/rerun-ignores-growth-of-a-list-that-a-child-touched`.
