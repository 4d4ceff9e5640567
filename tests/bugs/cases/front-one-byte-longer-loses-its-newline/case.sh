# Class: wrong-answer
# Needs: plain use
# Promise: files-and-failures.md: what a script has written anew in front of the job's output stays if it has its old length. Otherwise the command is refused.
# Happens: The script is `{ step; tessellate run -- tool; } >report`. After a stop the step's line is one byte longer, as from 9 to 10, or node9 to node10.
#   The job's output overwrites that line's end: the report begins "10one". The status is 0, and there is no warning.
# Cause: `regard_front` in rollback/src/restore/given.rs:122 accepts a longer front if `has_only_messages` after the old length, and a lone newline passes for that. Only read.
# Fix: Allow that newline only in front of a real message of ours.
# Control: The line is two bytes longer.
# Repeats: 6 of 6 runs; the control 0 of 2
script() { { echo "$1"; run; } >report; }
needs perl
run() { exec "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl "$here/tool"; }
script 9 2>"$dir/err" & job=$!
within 40 grep -q waiting "$dir/err" || unsure "it did not start"
kill $job; ends 40 $job && [ $status = 143 ] || unsure "it did not stop"
touch ../go; script 10${CONTROL:+0} 2>"$dir/again" & job=$!
ends 40 $job || unsure "it did not end"
cat "$dir/again"
[ $status != 125 ] || holds "it is refused"
[ $status = 0 ] || unsure "status $status"
[ "$(xargs <report)" = "10${CONTROL:+0} one two" ] || bug "status 0 with '$(xargs <report)', where Linux gives '10${CONTROL:+0} one two'"
holds "the native answer"
