# `script-ignores-a-hang-up`

**Found by** a model that tested pipelines under Slurm and over ssh, and wrote none of the code.

**Showed.** `tessellate run --binary ...` leads its terminal's session, as under `ssh -t HOST COMMAND`, `tmux new COMMAND` or after `exec`. The terminal hangs up. The job should stop. It runs to its end, discards all of its output, removes its checkpoint, and gives 0.

**Cause.** The wrapper dropped every signal from the kernel, but a hang-up reaches only the session's leader.

**Fix.** The wrapper heeds a hang-up whoever has sent it, and gives 129 for it.

**Cost.** None.

**Test.** `tests/bugs/cases/script-ignores-a-hang-up`.
