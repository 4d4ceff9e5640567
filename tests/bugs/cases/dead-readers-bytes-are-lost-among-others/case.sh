# Class: lost data
# Promise: docs/files-and-failures.md: "If it was a pipe, the new standard output gets exactly the bytes that the old one did not. Join the two."
# Shows: the reader takes 1,000 bytes and dies. More is waiting in its pipe, and a line of another writer's too. `resume` left those bytes out, with status 0.
# Control: if only the other's line is left, `resume` asks nothing (checked last, below).
# Limit: 120
build halves
mkfifo "$dir/pipe"
for taken in 1000 $(seq 5000 | wc -c); do
  rm -rf go leave "$dir/job"
  : >"$dir/err"; : >first
  { head -c $taken >first; within 60 test -e leave; } <"$dir/pipe" & reader=$!
  "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/halves" go 5000 >"$dir/pipe" 2>>"$dir/err" & launcher=$!
  within 30 grep -q half "$dir/err" && checkpoint && within 30 test -s first || unsure "no checkpoint"
  echo "another's line" >"$dir/pipe"
  touch leave; wait $reader; touch go
  ends 30 $launcher && [ $status = 141 ] || unsure "the job did not stop"
  timeout 30 "$ts" resume "$dir/job" | cat >rest
  if [ "${PIPESTATUS[0]}" != 0 ]; then
    [ $taken = 1000 ] || bug "it halts, though the reader had taken all of the job's bytes"
    timeout 30 "$ts" resume "$dir/job" --output-received $taken | cat >rest
  fi
  cat first rest | cmp - <(seq 10000) || bug "the two parts have $(cat first rest | wc -l) of 10000 lines"
done
holds "the two parts make the whole"
