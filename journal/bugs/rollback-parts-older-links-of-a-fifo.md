# A rollback parted two names of a FIFO

**Showed.** The job removed one of two names of a FIFO. After a rollback they were two FIFOs. A socket that it had removed came back without its server.

**Cause.** Only regular files were kept in the undo directory.

**Fix.** A FIFO, socket or device is linked there before it loses a name, and so is a symbolic link that has another. The program does not count that link.
What is left is `rollback-parts-links-of-a-fifo-on-another-disk`.

**Test.** `tests/bugs/cases/rollback-parts-older-links-of-a-fifo`, and `the_guest_does_not_count_our_link_to_a_symbolic_link` in the origin's tests.

**Cost.** One more sync for each that is removed.
