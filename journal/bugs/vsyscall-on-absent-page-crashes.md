# A call through the vsyscall page crashed on an absent page

**Showed.** An old static program died of SIGSEGV in `gettimeofday`.

**Cause.** The node's kernel answers such calls itself. If its store meets a page that is not on the node it raises SIGSEGV, which we took for the
program's.

**Fix.** On a SIGSEGV at one of the three entries, we make the call and return to the caller. Calls that do not fault are still the kernel's, and give
the node's own time and core.

**Test.** `tests/bugs/cases/vsyscall-on-absent-page-crashes`.
