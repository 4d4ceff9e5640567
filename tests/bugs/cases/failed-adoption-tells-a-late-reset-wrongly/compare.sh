# compare WHEN ADDRESS REPLY HALF_CLOSES [thread|shuts]: runs the job with no adoption, and with a refused one. It must say the same.
# The peer resets `early`, before the thread's poll, `late`, just after it, or `never`. After a late reset it may halt instead, which sets $halted.
compare() {
  local way pid
  for way in native refused; do
    rm -rf port go socket refused "$dir/calls"
    python3 "$here/peer.py" "${@:1:4}" >port &
    within 20 test -s port || unsure "no peer"
    "$dir/job" "$2" "$(cat port)" "${@:5}" >"$dir/$way.txt" 2>"$dir/$way.err" & pid=$!
    within 20 grep -q '^1 ' /proc/$pid/syscall || unsure "it does not wait"
    [ $way = native ] || { "$ts" adopt $pid -n 2 --job-dir refused; [ $? = 125 ]; } || unsure "it was not refused"
    if [ "$way $1" = "refused late" ]; then
      strace -p $pid -o "$dir/calls" -e inject=fstat:delay_exit=5s:when=1 &
      within 20 grep -q -e poll -e restart "$dir/calls" || unsure "it is not traced"
    fi
    touch go; ends 30 $pid || unsure "it did not end"
  done
  echo "$*: $status"; cat "$dir/native.txt" "$dir/refused.err"
  grep -q '^count, 0 SIGPIPE' "$dir/native.txt" || unsure "the control failed"
  if [ "$1 $status" = "late 125" ] && [ ! -s "$dir/refused.txt" ] && says_why "$dir/refused.err"; then halted=yes; return; fi
  diff "$dir/native.txt" "$dir/refused.txt" && [ "$status" = 0 ] || bug "with $*, it found something else than with no adoption"
}
says_why() { [ "$(wc -l <"$1")" = 1 ] && grep -qx 'tessellate: .* both its count and its error. Run the program again.' "$1"; }
halted=no
needs_root; needs strace
build job
