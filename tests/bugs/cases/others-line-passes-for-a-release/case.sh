# Class: lost data
# Promise: docs/failures.md: "A failure costs time, and never the right answer."
# Shows: the launcher is killed just before it writes a short line to a log. The requeued script prints a line that ends the same way.
#   That is taken for the program's, which is never written, and the job exits 0.
# Limit: 90
needs strace
here=$here/../kill-during-release-to-log-stops-requeue build halves
command=("$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h --stdout-is-log -- "$dir/halves" go 1)
"${command[@]}" >>"$dir/output" 2>"$dir/err" & launcher=$!
within 30 grep -q half "$dir/err" || unsure "the program did not start"
strace -f -p $launcher -o /dev/null -P "$dir/output" -e inject=write:signal=KILL:when=1 2>"$dir/strace" &
within 30 grep -q attached "$dir/strace" || unsure "needs the right to trace"
checkpoint
ends 30 $launcher && [ $status = 137 ] && [ ! -s "$dir/output" ] || unsure "the launcher was not killed before its write"
echo "restart 1" >>"$dir/output"
touch go
timeout 40 "${command[@]}" >>"$dir/output"
[ $? = 125 ] && timeout 40 "$ts" resume "$dir/job" --output-received 0 >>"$dir/output"
printf 'restart 1\n1\n2\n' | cmp - "$dir/output" && holds "the log is whole"
bug "the log has: $(xargs <"$dir/output")"
