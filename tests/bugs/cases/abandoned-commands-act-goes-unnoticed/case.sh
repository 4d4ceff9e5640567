# Class: wrong answer
# Promise: as on Linux, where a pipe holds 64 KiB
# Shows: a checkpoint lets `seq 1000000 && touch done` run to its end, and the program then closes the pipe unread, or exits. On Linux the file is
#   not made. Here it was, and the status was 0. A program that reads on, and a command that changes nothing, must not be halted.
# Seen: at 455349fc.
# Limit: 120
build job; mv "$dir/job" "$dir/program"
try() {
  rm -rf "$dir/job" ./*
  "$ts" run -n 2 --job-dir "$dir/job" -- "$dir/program" "$@" "$dir/go" 2>"$dir/err" & local job=$!
  within 30 test -e ready && checkpoint || unsure "no checkpoint"
  touch "$dir/go"; ends 30 $job || unsure "it did not end"
  cat "$dir/err"
}
for how in exit close; do
  try "seq 1000000 && touch done" $how
  [ $status = 125 ] && grep -q SIGPIPE "$dir/err" || [ ! -e done ] || bug "status $status after the $how, and the file was made"
  rm "$dir/go"
done
touch "$dir/go"
timeout 30 "$ts" resume "$dir/job"; [ $? = 125 ] || bug "a resume forgot what the command had done"
timeout 30 "$ts" resume --rerun-children "$dir/job" || bug "the remedy does not work"
rm "$dir/go"; try "seq 1000000 && touch done" read; [ $status = 0 ] || bug "status $status for a program that reads it all"
rm "$dir/go"; try "touch begun; seq 1000000" close; [ $status = 0 ] || bug "status $status for a command that then changes nothing"
seq 400000 >"$dir/lines"
rm "$dir/go"; try "sort -S 2M -T . $dir/lines" close; [ $status = 0 ] || bug "status $status for a sort that has only removed its scratch files"
rm "$dir/go"; try "sort -S 2M -T . $dir/lines && rm $dir/lines" close; [ $status = 125 ] || [ -e "$dir/lines" ] || bug "the excuse for sort hid another's act"
holds "it halted only when the command had done too much"
