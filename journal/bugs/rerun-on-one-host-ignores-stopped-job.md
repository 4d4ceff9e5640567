# The same command on one host ignored the stopped job

**Showed.** A job was stopped on two hosts, and given again with one, or with `--checkpoint-every never`. It started again on top of its old files, and wrote a line twice.

**Cause.** The default directory was looked for only if the new command would take checkpoints on hired nodes.

**Fix.** `run` uses the command's default directory whenever that exists, whatever nodes it has.

**Test.** `tests/bugs/cases/rerun-on-one-host-ignores-stopped-job`.
