# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `same-command`: a job with no checkpoint starts afresh. What a script has written anew in front of its output stays, or the command is refused.
# Happens: The script is `{ step; tessellate run -- tool; } >report`, or `script >report`. The launcher is killed before any checkpoint. The step then gives
#   another result, of any length. The job "starts afresh" behind the old result, and gives 0. A warning says only that others may have written.
# Cause: `regard_front` in rollback/src/restore/given.rs:112 returns if there is no image, and the undo log then puts the first bytes back. Read, and confirmed by the control.
# Fix: At a fresh start, leave alone a given file that `>` has emptied and the script has begun anew.
# Control: The job has a checkpoint.
# Repeats: 6 of 6 runs; the control 0 of 2
script() { { echo "$1"; run; } >report; }
needs perl
run() { exec "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl "$here/tool"; }
script 11 2>"$dir/err" & job=$!
within 40 grep -q waiting "$dir/err" || unsure "it did not start"
within 10 grep -q one report && { [ -z "${CONTROL:-}" ] || checkpoint; } || unsure "no output, or no checkpoint"
kill -9 $job; wait $job
touch ../go; script 22 2>"$dir/again" & job=$!
ends 40 $job || unsure "it did not end"
cat "$dir/again"
[ "$status $(xargs <report)" = "125 22" ] && grep -q 'report.*tessellate resume' "$dir/again" || bug "status $status with '$(xargs <report)'"
script 11 & job=$!
ends 40 $job && [ "$status $(xargs <report)" = "0 11 one two" ] || bug "status $status with '$(xargs <report)' for the first result again"
holds "the new result stood, and the job went on behind the old"
