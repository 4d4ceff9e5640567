# A rollback gave a served FIFO to another name

**Showed.** The job linked a FIFO that another process serves over a second one. A rollback left the served one under the wrong name. One that the job had only renamed was replaced by a dead one.

**Cause.** A restore kept whatever FIFO it found at a name, in the order of the names, and made the rest anew.

**Fix.** `restore/nodes.rs` looks for each one's own inode under all the names that the job touched, and moves it back. Only if that fails will another do.

**Test.** `tests/bugs/cases/rollback-gives-a-served-fifo-to-another-name`, and `a_socket_that_the_job_moved_or_removed_leads_to_its_server_again` in the origin's tests.
