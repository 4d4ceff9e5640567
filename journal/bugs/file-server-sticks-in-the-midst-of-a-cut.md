# `file-server-sticks-in-the-midst-of-a-cut`

**Showed.** as `stuck-file-server-holds-every-thread`, but the server answers the checkpoint's first look, and stops during the cut that follows at once.

**Cause.** `Origin::cut` changes the ledger between its lookups, under its lock, so threads cannot be let go in the midst of it.

**Tried.** a look ahead, which can be left behind, covers a server that has stopped by then. To let threads go during the cut itself is not safe: a rename that ran beside `refresh_names` could make it forget a written file. Nor is the ledger all: the same cut ends the streams' and feeds' generations, and reads each descriptor's state. Fix: gather all that the cut needs first, and change things after. That is a rewrite of every part of the cut, and has not been tried.

**Seen.** every time. Control: the program runs until the checkpoint is asked for (part of this case).

**Fix.** The rewrite was not needed to let threads go. What is unsafe beside a cut is a call, not a thread. So calls are held at the origin's door for as long as the cut lasts (`crates/origin/src/holding.rs`), and after 4 s the threads are let go. The cut runs to its end, is dropped as one whose save has failed, and is tried again with twice the patience. Only calls that are known to alter nothing of a cut pass, such as a write to standard error on a pipe or a terminal. A thread that makes any other still waits: `call-waits-behind-a-stuck-cut` is open.

**Cost.** One more short-lived thread for each checkpoint. A cut that is merely slow, and takes over 4 s, is made again until the patience has grown to fit it.

**Test.** `tests/bugs/cases/file-server-sticks-in-the-midst-of-a-cut`.
