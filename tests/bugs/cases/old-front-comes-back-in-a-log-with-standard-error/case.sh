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
[ $status != 125 ] || holds "it is refused"
[ $status = 0 ] || unsure "status $status"
[ "$(head -n 1 report)" = 22 ] || bug "status 0, and the report begins with '$(head -n 1 report)'"
holds "the new result is in front"
