# A store read what a colleague had left in its place

**Showed.** One who can move a store away can leave their own under its name. A FIFO there held the daemon up for ever, and their ledger or segment was read as ours.

**Cause.** The store's owner was checked before each write, but it read by name.

**Fix.** It reads through `ours::open`, which does not wait, and refuses all but a file or directory of ours or root's.

**Test.** `what_is_planted_in_a_store_is_neither_read_nor_waited_for`.
