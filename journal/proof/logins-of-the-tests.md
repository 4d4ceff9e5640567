# A login's start-up file failed every test over ssh

**Showed.** In one run of the gate, all eight tests of `cli` that use ssh waited a minute for a job that never began. They had passed an hour before.

**Cause.** bash runs `~/.bashrc` for a command that comes by ssh, and that machine's ran `pyenv rehash`, which takes a lock by making a file. An earlier test had killed a machine's processes in the middle of a login.
The file stayed, and every later login waited a minute for it. Any run of the gate could do that to its own later tests.

**Fix.** The three rigs that start an sshd set `SHLVL=1`, with which bash reads no start-up file. A case over ssh then held with the stale lock still there. No test's limit or verdict changed.
