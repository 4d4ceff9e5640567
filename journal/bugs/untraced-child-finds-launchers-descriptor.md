# untraced-child-finds-launchers-descriptor

**Showed.** A command used the name `/proc/$PPID/fd/N`, and opened one of the launcher's own files.

**Cause.** The program's pid is the launcher's. To give it another would part it from the `$!` of its script.

**Fix.** `/proc/PID/fd` shows the descriptors of a process's first thread. The launcher's first thread does none of its work, and before the program starts it takes
a table of its own, with only the standard three. So any other number leads nowhere. Such a name in a command's arguments or environment gets a warning.

**Cost.** One thread. `lsof` needs `-K` to show a job's files, and `strace` needs `-f`.
