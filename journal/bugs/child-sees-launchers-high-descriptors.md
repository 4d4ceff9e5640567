# child-sees-launchers-high-descriptors

**Showed.** A command used the name `/proc/PID/fd/N`, with the program's pid, and opened one of the launcher's own files.

**Cause** and **fix** are those of [`untraced-child-finds-launchers-descriptor`](untraced-child-finds-launchers-descriptor.md).
