# The undo directory's link showed in a file's count

**Showed.** `gzip` refused a file that the program had renamed, and the program's own `stat` now and then gave two links.

**Cause.** A renamed file was kept by a link. `stat` read the count before it took the lock under which a commit removes that.

**Fix.** A file that only moves is not kept. Links to files that have a name again go before a child starts, and `stat` looks under the
lock.

**Test.** `tests/bugs/cases/undo-link-shows-in-link-count`.
