# unhandled-signal-for-program-kills-subshell

**Showed.** A subshell's command read the program's pid from a file and signalled it. The subshell died, and the program went on.

**Cause.** The launcher's pid was both the program's and every command's parent's, so the origin had to guess which was meant.

**Fix.** A command's real parent is [its parent's placeholder](exec-loses-childs-children.md). The launcher's pid means only the program, and both guesses are gone.

**Test.** `tests/bugs/cases/unhandled-signal-for-program-kills-subshell`.
