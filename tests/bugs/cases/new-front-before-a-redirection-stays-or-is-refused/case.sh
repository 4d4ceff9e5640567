# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `same-command`: if a script has written other bytes in front of the job's output, they stay, and the command is refused.
# Happens: As `old-front-comes-back-before-appended-output` and `fresh-start-brings-back-the-scripts-old-front`, with a checkpoint and without, and with a longer result too.
# Control: The step gives the same result, or is not run again.
needs perl
run() { exec "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl "$here/tool" 2>"$dir/err"; }
appending() { [ $1 = nothing ] || echo $1 >report; run >>report; }
sharing() { { echo $1; run; } >report; }
trial() { # The script, whether there is a checkpoint, its second result, and the outcome.
  rm -rf ./* ../{job,err,go}
  $1 11 & job=$!
  within 40 grep -q waiting "$dir/err" && within 10 grep -q one report && { [ $2 = afresh ] || checkpoint; } || unsure "it did not start"
  kill -9 $job; wait $job
  touch ../go; $1 $3 & job=$!
  ends 40 $job || unsure "it did not end"
  [ "$status $(xargs <report)" = "$4" ] || bug "$1, $2, $3: status $status with '$(xargs <report)'"
}
for when in afresh saved; do
  for script in appending sharing; do
    trial $script $when 11 "0 11 one two"
    trial $script $when 22 "125 22"
    $script 11 & job=$!
    ends 40 $job && [ "$status $(xargs <report)" = "0 11 one two" ] || bug "$script, $when: status $status with the first result again"
    trial $script $when 3333 "125 3333"
  done
  trial appending $when nothing "0 11 one two"
done
holds "each front is the script's last, or the command is refused"
