# restarted-sendfile-uses-another-file

**Showed.** A thread waited in `sendfile`, another replaced its descriptor, and after a checkpoint the bytes went to the new file.

**Cause.** Only a call with one descriptor kept its file when it was interrupted.

**Fix.** `sendfile` keeps both of its files, and `epoll_wait` its set (`FileCall::waits_on`). `poll` and `select` keep none, since Linux too looks their numbers up again whenever they wake.

**Test.** `tests/bugs/cases/restarted-sendfile-uses-another-file`.

**Cost.** A `sendfile` that sends less than it was asked to takes one more trip to the launcher.
