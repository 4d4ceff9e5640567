# `standby-halts-when-a-command-rewrites-the-output`

**Found by** a model that tested backups and upgrades, and wrote none of the code. No release had it.

**Showed.** A program ran `sort -o` on the file that was its standard output. Under a standby that had taken over, the job halted with "another process has emptied or changed out".

**Cause.** A standby watches the first bytes of each output, and excused only the program's own writes.

**Fix.** When a traced command opens that file other than to append, the standby checks it once more. Until its commands have ended it then takes any new beginning, unless that is empty or a hole. It stops doing so once the user has asked a node for the job.

**Cost.** If another process empties the output while such a command is still reading it, a standby of the user's own does not notice, as Linux would not. A command that leaves the output empty still halts the job.

**Test.** `tests/bugs/cases/standby-halts-when-a-command-rewrites-the-output`.
