# `same-command-loses-a-commands-standard-error`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** With `2>err`, the same command empties the file. What a command had written there is gone, with status 0. So is all of it, if it came to over 64 MiB.

**Cause.** The copy had only what passed through the launcher. It was limited, since each recovery read all of it.

**Fix.** From a command's start to the next cut, the copy also gets what the file has gained, but for our own messages (crates/streams/src/errors/commands.rs). Its checksum goes on from a value, so only a refill reads it, and it may grow as the copy of a pipe does.

**Cost.** A long log takes its room twice. Lines that a stranger appends while a command runs are given again too. If the copy does not fit, there is still only a warning.

**Test.** `tests/bugs/cases/same-command-loses-a-commands-standard-error`.
