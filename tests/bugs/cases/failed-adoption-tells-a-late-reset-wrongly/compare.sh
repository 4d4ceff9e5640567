# compare ADDRESS REPLY HALF_CLOSES [thread]: runs the job with no adoption, and with a refused one. It must say the same.
compare() {
  local way pid
  for way in native refused; do
    rm -rf port go socket refused "$dir/calls"
    python3 "$here/peer.py" "$1" "$2" "$3" >port &
    within 20 test -s port || unsure "no peer"
    "$dir/job" "$1" "$(cat port)" "${@:4}" >"$dir/$way.txt" & pid=$!
    within 20 grep -q '^1 ' /proc/$pid/syscall || unsure "it does not wait"
    if [ $way = refused ]; then
      "$ts" adopt $pid -n 2 --job-dir refused; [ $? = 125 ] || unsure "it was not refused"
      strace -p $pid -o "$dir/calls" -e inject=fstat:delay_exit=5s:when=1 &
      within 20 grep -q -e poll -e restart "$dir/calls" || unsure "it is not traced"
    fi
    touch go; ends 30 $pid || unsure "it did not end"
  done
  cat "$dir/native.txt"
  grep -q '^count, 0 SIGPIPE' "$dir/native.txt" || unsure "the control failed"
  diff "$dir/native.txt" "$dir/refused.txt" || bug "with $*, it found something else than with no adoption"
}
needs_root; needs strace
build job
