# `takeover-from-afar-halts-at-file-with-other-links`

**Showed.** the job has written a file that has another hard link. A takeover from a launcher on another machine halts, until the user says that it has gone.

**Cause.** the file needs a new inode, since the old launcher may wake inside a `write`, and the other link would go on leading to the old one.

**Tried.** ending that launcher, which works only on its own machine. Nothing takes a descriptor from a process elsewhere, so going on could give a wrong answer. A look at the fence before each write would not do: the launcher may stand still between the two. Nor would a file mode, which binds no open descriptor.

**Open.** A halt is the only safe outcome. The other link has a name that the job does not know, so the right content must end up in the old inode. The old launcher may stand still inside a `write` to that inode, and may wake at any time, also after the job has ended. Nothing that another machine can do revokes its descriptor. Nor can a successor tell a dead launcher from a paused one: a server frees the lock of a client that is only silent, and may later take its writes. So going on in the old inode can corrupt the file, and going on in a new one leaves the other link with half a result. Only somebody who knows that the machine is down can say so, as the message asks.

**Test.** `tests/bugs/cases/takeover-from-afar-halts-at-file-with-other-links`.
