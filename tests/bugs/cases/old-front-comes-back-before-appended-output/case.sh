# Class: wrong-answer
# Needs: plain use
# Promise: `same-command`, and files-and-failures.md: what a script has written anew in front of the job's output stays if it has its old length, or the command is refused.
# Happens: The script is `step >report; tessellate run -- tool >>report`. After a stop the step gives another result, of the same length. The old one comes back,
#   with status 0, and a warning only that "others may have appended". So it is with no checkpoint. A longer result leaves its tail among the job's lines.
# Cause: Neither rule for fronts covers a given `>>`: `front_len` in rollback/src/given/originals.rs:285 is 0 for O_APPEND, and `old_front` in restore/begun.rs
#   wants `given.is_none()`. Read, and confirmed by the control.
# Fix: Note the file's length at the first launch for `>>` too. If those bytes are now others, keep them or refuse.
# Control: The script is `{ step; tessellate run -- tool; } >report`.
# Repeats: 6 of 6 runs; the control 0 of 2
script() { if [ -z "${CONTROL:-}" ]; then echo "$1" >report; run >>report; else { echo "$1"; run; } >report; fi; }
needs perl
run() { exec "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl "$here/tool"; }
script 11 2>"$dir/err" & job=$!
within 40 grep -q waiting "$dir/err" || unsure "it did not start"
kill $job; ends 40 $job && [ $status = 143 ] || unsure "it did not stop"
touch ../go; script 22 2>"$dir/again" & job=$!
ends 40 $job || unsure "it did not end"
cat "$dir/again"
[ "$status $(xargs <report)" = "125 22" ] && grep -q 'report.*tessellate resume' "$dir/again" || bug "status $status with '$(xargs <report)'"
script 11 & job=$!
ends 40 $job && [ "$status $(xargs <report)" = "0 11 one two" ] || bug "status $status with '$(xargs <report)' for the first result again"
holds "the new result stood, and the job went on behind the old"
