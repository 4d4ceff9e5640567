# `fork-hides-a-named-pipes-waiting-reader`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** A thread has long been waiting to open a named pipe for reading. The program forks, and the child opens it with O_WRONLY | O_NONBLOCK to report. Natively that succeeds. Here it gets ENXIO, "nobody listens", and the reader waits for ever.

**Cause.** A fork stops the other threads, and so cancels their real `open`. It is the gap of wake-after-a-fork-finds-no-sleepers, for named pipes. A checkpoint should show it to an outside writer too. Only read; the control fits.

**Fix.** The origin remembers a reader whose `open` was interrupted, and opens the pipe for it at a fork. The call that is made again takes that over if a writer has come. A checkpoint does not do so, since a stop could then lose what a writer had written.

**Test.** `tests/bugs/cases/fork-hides-a-named-pipes-waiting-reader`.
