# Class: lost data
# Promise: docs/files-and-failures.md: "If it was a pipe, the new standard output gets exactly the bytes that the old one did not. Join the two."
# Shows: the reader takes 1,000 bytes and dies, with more waiting in its pipe. The job ends, or is stopped. `resume` left those bytes out, with status 0, and no later checkpoint had them.
# Seen: 3 of 3.
# Limit: 120
build halves
mkfifo "$dir/pipe"
for ending in exit stop; do
  rm -rf go leave "$dir/job"
  : >"$dir/err"; : >first
  { head -c 1000 >first; within 60 test -e leave; } <"$dir/pipe" & reader=$!
  "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/halves" go 5000 >"$dir/pipe" 2>>"$dir/err" & launcher=$!
  within 30 grep -q half "$dir/err" && checkpoint && within 30 test -s first && checkpoint || unsure "no checkpoint"
  touch leave; wait $reader
  if [ $ending = exit ]; then touch go; else kill $launcher; fi
  ends 30 $launcher && [ $status -gt 128 ] || unsure "the job did not stop"
  touch go
  timeout 30 "$ts" resume "$dir/job" | cat >rest
  [ "${PIPESTATUS[0]}" = 0 ] || unsure "it was not resumed"
  cat first rest | cmp - <(seq 10000) || bug "after the $ending, the two parts have $(cat first rest | wc -l) of 10000 lines"
done
holds "the two parts make the whole"
