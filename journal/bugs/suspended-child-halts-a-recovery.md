# `suspended-child-halts-a-recovery`

**Found by** a model that tested the fixes to processes and wrote none of them.

**Showed.** A job with a child forked since its checkpoint gets Ctrl-Z and `bg`. The loss of a node then halted it.

**Cause.** The fix for `signal-to-a-child-forked-since-the-checkpoint-is-lost` halts over any signal that such a child did not ignore, even a suspension that was over.

**Fix.** SIGCONT drops that process's earlier stop signals from those to be repeated, unless it had a handler for them or waited for them.

**Test.** `tests/bugs/cases/suspended-child-halts-a-recovery`.
