# takeover-halts-at-file-with-other-links

**Showed.** A takeover from a paused launcher halted at a written file that had another hard link.

**Cause.** The file needed a new inode, and the other link would have gone on leading to the old one.

**Fix.** The old launcher is killed, if it is on this machine. So it is for a file that is another user's or is mounted, and when there is no room for a second copy. It
is known by its lock, and held by a pidfd. For one on another machine, see `takeover-from-afar-halts-at-file-with-other-links`, which is open.

**Test.** `tests/bugs/cases/takeover-halts-at-file-with-other-links`.
