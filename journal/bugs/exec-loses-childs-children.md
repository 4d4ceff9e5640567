# exec-loses-childs-children

**Showed.** A child forked and then started another program, whose `wait` failed with `ECHILD`.

**Cause.** To the kernel, every child was the launcher's.

**Fix.** A child's placeholder is forked by its parent's placeholder, so the real tree of processes is the guest's (`crates/sys/src/child/line.rs`). The launcher asks the parent how a program
has ended. A forked child's placeholder ends with the child's status, and stays a zombie until it is waited for. Children from before a resume have no placeholder, and still earn a warning.

**Test.** `tests/bugs/cases/exec-loses-childs-children`.

**Cost.** A few more messages on the launching machine for each child of a child.
