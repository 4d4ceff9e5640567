# Class: wrong-answer
# Needs: plain use
# Promise: `same-command`: what a script has written anew in front of the job's output stays, or the command is refused.
# Happens: The script is `step >report; tessellate run -- tool >>report 2>&1`. After a stop the step gives another result. The old one comes back, and the new one is set aside.
# Control: Standard error goes elsewhere.
needs perl
run() { exec "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl "$here/tool"; }
script() { echo "$1" >report; if [ -z "${CONTROL:-}" ]; then run >>report 2>&1; else run >>report 2>"$dir/err"; fi; }
script 11 & job=$!
within 40 grep -q waiting report "$dir/err" && checkpoint || unsure "it did not start"
kill $job; ends 40 $job && [ $status = 143 ] || unsure "it did not stop"
touch ../go; script 22 & job=$!
ends 40 $job || unsure "it did not end"
[ "$status $(head -n 1 report)" = "125 22" ] && grep -qs 'report in front' report "$dir/err" || bug "status $status, and the report begins with '$(head -n 1 report)'"
script 11 & job=$!
ends 40 $job && [ "$status $(grep -x '11\|22\|one\|two' report | xargs)" = "0 11 one two" ] || bug "status $status with '$(xargs <report)' for the first result again"
holds "the new result stood, and the job went on behind the old"
