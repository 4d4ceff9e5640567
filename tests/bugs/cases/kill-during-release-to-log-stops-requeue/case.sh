# Class: lost job
# Promise: docs/launching.md: Slurm's own log "just continues".
# Shows: the launcher is killed in a write of held output to a log. The same command, as after a requeue, halts and asks for --output-received, which only `resume` has.
# Seen: 3 of 3.
# Limit: 90
needs strace
build halves
command=("$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h --stdout-is-log -- "$dir/halves" go 5000)
"${command[@]}" >>"$dir/output" 2>"$dir/err" & launcher=$!
within 30 grep -q half "$dir/err" || unsure "the program did not start"
strace -f -p $launcher -o /dev/null -P "$dir/output" -e inject=write:signal=KILL:when=2 2>"$dir/strace" &
within 30 grep -q attached "$dir/strace" || unsure "needs the right to trace"
checkpoint
ends 30 $launcher && [ $status = 137 ] || unsure "the launcher was not killed"
touch go
timeout 40 "${command[@]}" >>"$dir/output"
status=$?
[ $status = 0 ] && seq 10000 | cmp - "$dir/output" && holds "the log is whole"
bug "status $status, and the log has $(wc -l <"$dir/output") of 10000 lines"
