# Class: lost job
# Promise: docs/children.md: a command that only writes to the program is let finish, and any other ends as on Linux.
# Shows: a checkpoint lets a command run ahead, and the program then reads its pipe, closes it unread, or exits. The job halted though
#   no harm was done. `sort` removes its scratch files as it writes, and --rerun-children lets any command run to its end.
# Limit: 180
build job; mv "$dir/job" "$dir/program"
seq 100000 >"$dir/lines"
# begin COMMAND HOW [OPTION]
begin() {
  rm -rf "$dir/job" ./*
  "$ts" run -n 2 --job-dir "$dir/job" "${@:3}" -- "$dir/program" "$1" "$2" go & job=$!
  within 30 test -e ready || unsure "it did not start"
}
finish() { touch go; ends 30 $job || unsure "it did not end"; }
for how in exit close read; do
  begin "sort -S 1M -T . $dir/lines" $how; checkpoint || bug "no checkpoint while sort writes"
  finish; [ $status = 0 ] || bug "status $status after the $how of sort's pipe"
  begin "seq 100000 && touch made" $how --rerun-children; checkpoint || bug "no checkpoint"
  finish; [ $status = 0 ] && [ -e made ] || bug "status $status after the $how"
done
begin "seq 100000 && touch made" read --checkpoint-every=200ms; sleep 3
[ ! -e made ] || bug "the file was made before the program had read"
finish; [ $status = 0 ] && [ -e made ] || bug "status $status after the program had read all"
holds "each job went on"
