# Class: lost-data
# Shows: the limit `adopt-killed-early-disturbs-a-call` with Linux alone. A tracer that is killed once it has stopped the program cuts
#   its write short. And after a signal that comes just before `pause`, the handler runs and the call waits on.
# Control: with no tracer all of it is written, and the signal ends `pause`.
# Limit: 120
build tracer
here=$here/../adopt-killed-early-disturbs-a-call
build job
for way in control traced; do
  rm -f go pipe; mkfifo pipe; { within 60 test -e go; cat >/dev/null; } <pipe &
  "$dir/job" >pipe & pid=$!
  within 20 grep -q '^1 ' /proc/$pid/syscall || unsure "it does not wait in write"
  [ $way = control ] || { "$dir/tracer" $pid; [ $? = 137 ]; } || unsure "needs ptrace"
  touch go; ends 20 $pid || unsure "it did not end"
  case $way:$status in control:0 | traced:1) ;; control:*) unsure "the control failed" ;; *) bug "Linux wrote it all, so the limit is ours" ;; esac
done
"$dir/job" pause & pid=$!
within 20 grep -q '^34 ' /proc/$pid/syscall && kill -WINCH $pid && ends 20 $pid || unsure "the control failed"
# Here the signal comes by itself just before the call, which no program can tell from just after its start.
"$dir/tracer" "$dir/job" pause >pid || unsure "needs ptrace"
pid=$(cat pid)
within 20 grep -q '^34 ' /proc/"$pid"/syscall || bug "the signal ended the call, so the limit is ours"
grep -q '^SigPnd:.0*$' /proc/"$pid"/status && grep -q '^SigCgt:.0*8000000$' /proc/"$pid"/status || unsure "its handler has not run"
kill "$pid"
holds "natively too, the write is cut short, and pause waits on after its handler"
