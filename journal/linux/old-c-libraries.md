# Old C libraries

**The problem.** A call that is not in the table fails with `ENOSYS` and a warning. That is safe only if the program hears of the failure.
glibc before 2.28 lists directories with `getdents`, and `readdir` returns `NULL` for an error as it does for the end. So a binary built on
CentOS 7 found no input, and gave status 0.

**Two searches for its kind.**

1. We built the conformance guests against CentOS's glibc 2.17 (86 guests compile) and 2.12 (82), from conda-forge's `sysroot_linux-64`, and ran
   each natively and on two spread nodes. Only `directories` differed. A probe of `glob`, `ftw`, `sysconf`, `getpwuid` and timed waits then showed
   two more refusals.
2. We read the list of refused calls for those whose wrapper cannot report a failure.

| Call | What the program saw | Now |
|---|---|---|
| `getdents` | Empty directories, and no configured CPUs | Supported |
| `sync` | It returns `void`, so the data seemed to be on disk | Saves mappings, recalls loans, and syncs. `syncfs` too |
| `setfsuid`, `setfsgid` | They have no errors, so -1 was the old id | Give the id; a change is named |
| `personality` | glibc hands on the raw result, so `-ENOSYS` read as a set of flags | Gives `PER_LINUX`; a change fails with -1 |
| `FUTEX_WAIT_REQUEUE_PI` | Before 2.25 a condition variable with an inheriting mutex took the refusal for a wake-up, and spun | Supported |
| `_sysctl` | A warning, for a call that Linux itself has dropped | Declined in silence |

Every other refused call returns -1 to a caller that asked for it by name.

**Wrong guess.** From memory of glibc's assembly, we expected the timed wait never to end. It ended on time, having spun throughout.

**Rejected:** halting at every refused call. Programs probe for `io_uring`, `inotify` and the like, and have fallbacks that give the same answer.
