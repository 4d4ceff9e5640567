# `new-launcher-repeats-a-commands-standard-error`

**Found by** the author of the rule, who left it in the manual with no case.

**Showed.** With `--rerun-children`, a command's count is in `2>>err` twice after the launcher was killed. On a terminal or a socket it is after a recovery too.

**Why it stays.** The command writes there itself, so nothing proves whose a line is. A pipe of ours would prove it, as it does where standard error is a pipe. But in place of a file, terminal or socket the command can tell: it could not seek, ask for the window's size, or hear of a full disk.

**Tried.** Commands were given that pipe in place of a file too, which takes one line. This case then holds. But with no fault at all, a command found that `2>FILE` was no file and could not be sought. And by reading, it would be told that its last lines were written when the disk had refused them. A lost line is worse than a repeat, so that was not kept.

**Natively** a kill and a second run give the same: [`natively-a-second-run-repeats-standard-error`](natively-a-second-run-repeats-standard-error.md).

**Test.** `tests/bugs/cases/new-launcher-repeats-a-commands-standard-error`.
