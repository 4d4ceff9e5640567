# `stop-under-make-loses-a-databases-rows`

**Found by** a model that tested clients and repeated commands, and wrote none of that code.

**Showed.** Under `make`, a tool opens its SQLite target for each row. The group gets SIGTERM, and `make` deletes the target. The next `make` goes on from the stop's checkpoint, and gives 0 with only the later rows, and no warning. It is a race, so the case tries up to 60 stops. A retry that fails is `stop-saves-a-program-that-saw-its-target-gone`, and does not count here. So it was for a tool that only opens, appends and closes: of 28 stops, 3 lost rows and 1 left an empty target. A mapped target was missing, with status 0, in 1 of 28.

**Cause.** Not found. A deletion just before the signal holds, whether or not the tool remakes the file, and so does one 10 to 100 ms after it. So it may fall within the tool's `open`, or within rollback/src/tracker/cut.rs between `take_deleted_targets` and `refresh_names`.

**Fix.** Three gaps were found by reading. An output could go between our look and the program's creating `open`, which then passed for an ordinary one: now any such call that succeeds where the job had left an output has made it again. A search for a deleted file drops the name that it had, so that no cut saved it or counted it as lost: now the name itself counts. And [the program may have seen it gone](stop-saves-a-program-that-saw-its-target-gone.md).

**Test.** `tests/bugs/cases/stop-under-make-loses-a-databases-rows`.
