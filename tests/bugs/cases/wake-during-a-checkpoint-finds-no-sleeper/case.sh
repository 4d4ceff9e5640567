# Class: hang
# Promise: docs/promises.md: a program gives its native answer
# Shows: a wake that changes no word comes during a checkpoint, and finds nobody. A program that woke only once would hang.
# Seen: every time. Control: no checkpoint falls due.
build waker
said=$("$ts" run -n 2 --placement spread --link-delay 2ms --job-dir "$dir/job" --checkpoint-every "$([ -n "${CONTROL:-}" ] && echo 1h || echo 20ms)" -- "$dir/waker")
[ "$said" != missed ] || bug "a wake found nobody, though a thread had slept there for 300 ms"
[ "$said" = found ] && holds "each wake found the sleeper" || unsure "the job failed"
