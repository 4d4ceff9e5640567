# `file-server-sticks-in-the-midst-of-a-cut`

**Showed.** as `stuck-file-server-holds-every-thread`, but the server answers the checkpoint's first look, and stops during the cut that follows at once.

**Cause.** `Origin::cut` changes the ledger between its lookups, under its lock, so threads cannot be let go in the midst of it.

**Tried.** a look ahead, which can be left behind, covers a server that has stopped by then. To let threads go during the cut itself is not safe: a rename that ran beside `refresh_names` could make it forget a written file. Nor is the ledger all: the same cut ends the streams' and feeds' generations, and reads each descriptor's state. Fix: gather all that the cut needs first, and change things after. That is a rewrite of every part of the cut, and has not been tried.

**Seen.** every time. Control: the program runs until the checkpoint is asked for (part of this case).

**Open.** A fix is left to try.

**Test.** `tests/bugs/cases/file-server-sticks-in-the-midst-of-a-cut`.
