# Class: lost data
# Promise: docs/failures.md: "A failure costs time, and never the right answer."
# Shows: the launcher is killed just before it writes `1` to a log. The requeued script prints a line that starts as the release does, or, where
#   the log ends just before a page does, as its first byte does. That is taken for the program's, which is never written, and the job exits 0.
# Limit: 180
needs strace
here=$here/../kill-during-release-to-log-stops-requeue build halves
command=("$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h --stdout-is-log -- "$dir/halves" go 1)

# attempt LENGTH LINE: the log is so long at first, and the script prints that line.
attempt() {
  rm -rf go "$dir"/{job,err,strace}
  yes '' | head -c "$1" >"$dir/output"
  "${command[@]}" >>"$dir/output" 2>"$dir/err" & launcher=$!
  within 30 grep -q half "$dir/err" || unsure "the program did not start"
  strace -f -p $launcher -o /dev/null -P "$dir/output" -e inject=write:signal=KILL:when=1 2>"$dir/strace" &
  within 30 grep -q attached "$dir/strace" || unsure "needs the right to trace"
  checkpoint
  ends 30 $launcher && [ $status = 137 ] && ! grep -q . "$dir/output" || unsure "the launcher was not killed before its write"
  echo "$2" >>"$dir/output"
  touch go
  timeout 40 "${command[@]}" >>"$dir/output"
  [ $? = 125 ] && timeout 40 "$ts" resume "$dir/job" --output-received 0 >>"$dir/output"
  printf '%s\n' "$2" 1 2 | cmp - <(grep . "$dir/output") || wrong+=" [$(xargs <"$dir/output")]"
}
wrong=
attempt 0 1
attempt 4095 "12:00 restart"
[ -z "$wrong" ] || bug "the program's 1 is missing from:$wrong"
holds "the log is whole"
