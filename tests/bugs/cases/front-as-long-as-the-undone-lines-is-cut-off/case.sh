# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `all-as-it-was`: what stood in front of the job's output counts.
# Happens: The script is `step >report; tessellate run -- tool >>report 2>&1`. The tool's first line comes after its checkpoint, and the launcher is killed.
#   The step then writes a line more, of just that length. It is taken for the job's, and cut off.
# Control: The step is not run again. Then the job must go on.
needs perl
echo '$| = 1; sub meet { mkdir "../signs/at$_[0]"; select undef, undef, undef, .01 until -e "../signs/$_[0]" } meet 1; print "job\n"; meet 2' >../tool
run() { "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl ../tool >>report 2>&1 & job=$!; }
# trial STEP: sets $status.
trial() {
  rm -rf "$dir/job" ../signs; mkdir ../signs; echo one >report
  run; within 40 test -d ../signs/at1 && checkpoint || unsure "it did not start"
  touch ../signs/1; within 40 test -d ../signs/at2 || unsure "it did not go on"
  kill -9 $job; wait $job
  # The job's own messages may stand there too.
  eval "$1"; touch ../signs/2; run; ends 40 $job || unsure "it did not end"
  cat report
}
trial 'text=$(sed s/^job/two/ report); echo "$text" >report'
[ $status = 125 ] && grep -qx two report || bug "status $status, and the report has $(grep -v ^tessellate report | xargs)"
trial :
[ "$status $(grep -v ^tessellate report | xargs)" = "0 one job" ] || bug "with no change it gave $status: $(tail -n 1 report)"
holds "the new front was refused, and the job's own line was undone"
