# signal-for-subshell-kills-program

**Showed.** A subshell's command signalled its parent. The script had a handler, and got the signal in the subshell's place.

**Cause.** The launcher's pid was both the program's and every command's parent's, so the origin had to guess which was meant.

**Fix.** A command's real parent is [its parent's placeholder](exec-loses-childs-children.md). The launcher's pid means only the program, and both guesses are gone.

**Test.** `tests/bugs/cases/signal-for-subshell-kills-program`.
