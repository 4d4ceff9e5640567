# `hidden-code-names-a-core-that-the-job-lacks`

**Found by** the model that built [the search of generated code](overwritten-rdpid-is-not-noticed.md), as the ways round the older one.

**Showed.** On a part of a machine, `rdpid` or `rdtscp` names the node's real core if it is on a stack, across two pages, patched into a file's code, put there by `read` or by another node's thread, or in a forked child.

**Fix.** That search. A file's pages that get the right to run by `mprotect` are marked, and count as generated. A child's runner has the same gate, and is told which core to name.

**Test.** `tests/bugs/cases/hidden-code-names-a-core-that-the-job-lacks`.
