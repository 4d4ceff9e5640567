# Class: wrong answer
# Promise: docs/adopting.md: "Every signal that can be caught is passed on to the job, also one that came during the pause"
# Shows: signals are sent to a program's pid before its adoption (blocked), during it, and after it. Only five kinds came from then on, and the status was 0.
# Control: the native run. And an adoption that cannot carry a signal over must leave the program to take it.
# Limit: 120
build job
start() { rm -f ready go; "$dir/job" >out & pid=$!; within 20 test -e ready || unsure "it did not start"; }
send() { "$dir/job" $pid "$@" || unsure "cannot send $*"; }
before="35 35 2" during="35 36 36 3 14 17 28 10 64" after="36 1 11 12 17 25 31"
is_right() { ends 30 $pid && [ $status = 0 ] && [ "$(sort -n out)" = "$(printf '%s\n' "$@" | sort -n)" ]; }
has() { [ "$(wc -l <out)" -ge $1 ]; }
finish() {
  within 10 has 8; send $after; within 10 has 15
  touch go; within 10 has 19; touch end
  is_right $before $during $after; local verdict=$?
  rm end; return $verdict
}
start; send $before $during; finish || unsure "it fails natively"

# A node that is stopped holds the adoption up, after the program has been read.
start_daemons 2
begin_adopting() {
  rm -rf "$dir/job.d"; kill -STOP ${daemons[1]}
  "$ts" adopt $pid --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job.d" --stop-on none 2>"$dir/said" & adopt=$!
  within 20 test -e "$dir/job.d" || unsure "the adoption did not begin"
}
go_on() { kill -CONT ${daemons[1]}; within 30 grep -q 'adopted\|cannot adopt' "$dir/said" || unsure "adopt said nothing"; cat "$dir/said"; }
start; send 35 35; begin_adopting; send $during; go_on
grep -q 'adopted process' "$dir/said" || unsure "it was not adopted"
send 2; finish || bug "status $status, and of $before $during $after it got $(sort -n out | xargs)"

start; send 2; begin_adopting; go_on; touch go; within 10 has 1; touch end
grep -q 'adopted process' "$dir/said" && is_right 2 || bug "a blocked signal came as: $(xargs <out)"
rm end

for signal in 20 18 thread; do
  start; begin_adopting; send $signal; go_on; within 10 has 1; touch go end
  is_right ${signal/thread/36} || bug "signal $signal was lost"
  rm end
done
holds "each came once, with its value"
