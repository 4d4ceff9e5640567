# Class: wrong answer
# Promise: docs/launching.md: "If it had read from the very pipe that it has now, it is refused."
# Shows: `until tessellate run -- prog >out; do :; done <fifo`. The first attempt reads half, and is killed before any checkpoint. The second started afresh with the rest, and exited 0.
# Seen: 3 of 3.
# Limit: 90
build copy
seq 40000 >in
mkfifo "$dir/pipe"
cat in >"$dir/pipe" &
command=("$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/copy" go)
{
  "${command[@]}" <&0 >out 2>"$dir/err" & launcher=$!
  within 30 grep -q half "$dir/err" || unsure "the program did not start"
  kill -9 $launcher; wait $launcher
  touch go
  timeout 30 "${command[@]}" >out
  status=$?
} <"$dir/pipe"
[ $status = 125 ] && holds "it halted"
[ $status = 0 ] || unsure "status $status"
cmp in out && holds "the output is whole"
bug "status 0, with $(wc -l <out) of 40000 lines"
