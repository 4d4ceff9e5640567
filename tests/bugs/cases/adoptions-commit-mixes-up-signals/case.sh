# Class: wrong-answer
# Promise: docs/adopting.md: "Every signal that can be caught is passed on to the job, also one that came during the pause"
# Happens: Signals come while the adoption's checkpoint is being committed. One for a thread goes to the whole process, and SIGTSTP is lost.
# Control: No adoption.
# Limit: 120
needs strace
build job
is_held_back() { ((0x$(awk '/^ShdPnd/ { print $2 }' "/proc/$pid/status") >> 18 & 1)); }
has_both() { [ "$(wc -l <out)" = 2 ]; }
for signal in 20 18; do
  rm -f end worker
  "$dir/job" >out &
  pid=$!
  within 20 test -s worker || unsure "it did not start"
  if [ -z "${CONTROL:-}" ]; then
    # The commit begins with a SIGSTOP.
    strace -f -o /dev/null -e trace=kill -e inject=kill:delay_exit=3000000:when=1 \
      "$ts" adopt $pid -n 2 --job-dir job.$signal 2>"$dir/said.$signal" &
    within 40 is_held_back || unsure "the commit did not begin"
  fi
  "$dir/job" $pid "$(cat worker)" || unsure "the commit was over too soon"
  kill -$signal $pid
  [ -n "${CONTROL:-}" ] || within 40 grep -q 'adopted process' "$dir/said.$signal" || unsure "it was not adopted"
  within 10 has_both
  touch end
  ends 40 $pid || unsure "it did not end"
  [ "$(sort -n out | xargs)" = "10:worker $signal:main" ] || bug "it got $(xargs <out)"
done
holds "each signal came to its thread"
