# Class: wrong answer
# Promise: docs/failures.md: "A failure costs time, and never the right answer."
# Shows: `zcat reads.gz | until tessellate run -- prog >out; do :; done`. The first attempt reads half of the pipe, and is killed before any checkpoint.
#   The second starts afresh with what is left in that same pipe, and exits 0. It should halt with status 125.
# Seen: 3 of 3 at 13fc655. Control: a retry with a new pipe gives the whole output (checked first, below).
# Limit: 90
build copy
seq 40000 >in
command=("$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/copy" 40000 go)

first_attempt() {
  rm -rf go "$dir/job"
  : >"$dir/err"
  "${command[@]}" <&0 >out 2>"$dir/err" &
  local launcher=$!
  within 30 grep -q half "$dir/err" || unsure "the program did not start"
  kill -9 $launcher; wait $launcher
  touch go
}

first_attempt < <(cat in)
timeout 30 "${command[@]}" < <(cat in) >out && cmp in out || unsure "the control failed"
{ first_attempt; timeout 30 "${command[@]}" >out; status=$?; } < <(cat in)
[ $status = 125 ] && holds "it halted"
[ $status = 0 ] || unsure "status $status"
cmp in out && holds "the output is whole"
bug "status 0, with $(wc -l <out) of 40000 lines"
