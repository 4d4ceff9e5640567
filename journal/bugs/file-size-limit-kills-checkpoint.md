# `ulimit -f` killed workers at each checkpoint

**Showed.** When a node's part of a checkpoint passed the limit, SIGXFSZ killed the worker, again and again.

**Cause.** Daemons and workers left that signal at its default.

**Fix.** They ignore it. The write fails, and that checkpoint with it, with a warning, as on a full disk.

**Test.** `tests/bugs/cases/file-size-limit-kills-checkpoint`.
