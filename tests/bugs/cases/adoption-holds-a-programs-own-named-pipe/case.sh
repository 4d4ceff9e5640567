# Class: hang
# Needs: plain use
# Promise: `adopt`: it goes on as any job, and what cannot be carried over is named first. `no-hang`
# Happens: a program that has both ends of a named pipe is adopted. It should go on, or be refused. It stands still at its first read
#   of what it has written. After a stop, `resume` halts for want of descriptor 4.
# Cause: adopt/src/descriptors.rs:103 takes every FIFO for a given stream, and own_pipes knows only `pipe:[N]`. So each write is held until
#   a checkpoint. Only read.
# Fix: refuse a named pipe that is open to write. A dialogue with another process over two of them would be held in the same way.
# Control: the job is started by `run`, and not adopted.
# Repeats: 3 of 3 runs; the control 0 of 3
build program
if [ -z "${CONTROL:-}" ]; then
  "$dir/program" "$dir/go" 2>"$dir/said" & pid=$!
  within 20 grep -q ready "$dir/said" || unsure "it did not start"
  "$ts" adopt $pid -n 3 --job-dir "$dir/job" 2>"$dir/err" & launcher=$!
  within 30 grep -qE "adopted process|cannot adopt.*descriptor" "$dir/err" || unsure "it was not adopted: $(cat "$dir/err")"
  grep -q "adopted process" "$dir/err" || holds "the adoption is refused"
else
  "$ts" run -n 3 --job-dir "$dir/job" -- "$dir/program" "$dir/go" >/dev/null 2>"$dir/err" & pid=$! launcher=$!
  within 30 grep -q ready "$dir/err" || unsure "it did not start"
fi
touch "$dir/go"
ends 30 $pid || bug "1,000 bytes have not passed through its own pipe in 30 s"
[ $status = 0 ] && holds "it finished"
unsure "status $status: $(cat "$dir/err")"
