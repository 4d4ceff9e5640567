# `idle-sibling-of-a-writer-delays-checkpoints`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** A regression. The command is `gzip -dc f & tail --pid=$! -f /dev/null`. No checkpoint comes for ten minutes, or until the program has read its output.

**Cause.** [A writer's exit is held](../linux/commands-that-run-ahead.md) while another process of its command is busy. This one only looks out for that exit.

**Open.** From outside it is like `gzip -dc f & sleep 30`, whose end must be told at once. To let go sooner would put that end in doubt, and a timed `wait` for it would expire wrongly. To undo the hold would bring [a wrong answer](blocking-wait-sees-a-script-end-early.md) back. Left to try: let go once a process has asked after the writer, by `kill` or in `/proc`.

**Test.** `tests/bugs/cases/idle-sibling-of-a-writer-delays-checkpoints`.
