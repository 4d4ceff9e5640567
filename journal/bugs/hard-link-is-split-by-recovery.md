# A recovery split a hard link

**Showed.** A written file had a second name. After a stop, or two recoveries, that name no longer saw the program's writes.

**Cause.** The file got a new inode, and that it had other names was forgotten by the first restore.

**Fix.** It goes back in place. Records and images hold its count of links.

**Test.** `tests/bugs/cases/hard-link-is-split-by-recovery`, and `a_write_to_a_file_with_unknown_links_is_undone_under_all_of_them`.

**Cost.** If an earlier launcher may still be alive, the job halts: a new inode would split the names, and the old one might yet be written.
