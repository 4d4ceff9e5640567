# `script-ignores-a-hang-up`

**Found by** a model that tested pipelines under Slurm and over ssh, and wrote none of the code.

**Showed.** `tessellate run --binary ...` leads its terminal's session, as under `ssh -t HOST COMMAND`, `tmux new COMMAND` or after `exec`. The terminal hangs up. The job should stop. It runs to its end, discards all of its output, removes its checkpoint, and gives 0.

**Cause.** crates/wrap/src/signals.rs:113 drops every signal from the kernel, since a terminal's "reaches all of them". A hang-up reaches only the session's leader. Read, and the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/script-ignores-a-hang-up`.
