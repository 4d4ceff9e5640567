# Class: lost-job
# Needs: plain use
# Promise: `as-linux`. children: taking rights away from a shared mapping is refused only "while a child shares it"
# Happens: a forked worker ends by `execve`, and its parent waits for it. The parent's `mprotect` of their shared page then halts the job, since a child
#   "shares" it, though there is no child. A new `mmap` of a file that the worker had mapped fails with ENOMEM in the same way.
# Cause: a separate child's layout stays in the table until `ProcessGone`, which comes after its memory is freed (linux/src/process/exit.rs `leave`).
#   Nothing holds back the end of its command until then (origin/src/process/placeholder/mod.rs `watch`). Read, and it fits the control.
# Fix: report a command's end only once its old process is buried, or have `IsShared` wait for one whose fate is Replaced.
#   See also mappings-lock-outlives-a-child-that-calls-exec.
# Control: the worker ends by `_exit`.
# Repeats: 6 of 6 runs; the control 0 of 2
build job
how='exec'; [ -z "${CONTROL:-}" ] || how='exit'
[ "$("$dir/job" $how)" = 30 ] || unsure "it fails on Linux"
found=$(timeout 100 "$ts" run --nodes 2 -- "$dir/job" $how 2>&1)
case $?:$found in 0:*30) holds "it finished" ;; 125:*"child shares"*) bug "the job halts over a child that has been waited for" ;; *) unsure "$found" ;; esac
