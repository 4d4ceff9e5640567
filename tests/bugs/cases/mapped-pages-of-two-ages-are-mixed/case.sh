# Class: wrong answer
# Promise: as on Linux, where all who map a file shared have one memory; or else the job halts
# Shows: the job reads a large mapped file that another process changes, and finds an old page beside a new one. That halts it, but it gave 0 if it had any child, or
#   had read the old page before a rollback.
# Control: the native run, which is checked first.
build job; mv "$dir/job" "$dir/program"
attempt() {
  rm -rf "$dir/job" data held go begun; truncate -s 512M data
  "$dir/program" other & local other=$!
  "$@" "$dir/program" "$way" >"$dir/out" 2>"$dir/err" & local job=$!
  within 20 test -e held || unsure "it did not start"
  if [ "$way" = rollback ] && [ "$1" != env ]; then
    checkpoint && kill -9 "$(worker 1)" && within 30 has_recovered || unsure "there was no rollback"
  fi
  touch go
  ends 40 $other && ends 40 $job || unsure "$way: it did not end"
  found=$status:$(cat "$dir/out")
}
has_recovered() { [ "$(status "s['state'], s['recoveries']")" = "running 1" ]; }
wrong=
for way in alone child rollback; do
  attempt env; [ "$found" = 0:right ] || unsure "$way fails natively: $found"
  for _ in 1 2 3; do
    attempt "$ts" run --nodes 2 --job-dir "$dir/job" --
    [ "$found" = 0:right ] || { [ "${found%:*}" = 125 ] && grep -q "another process has changed" "$dir/err"; } || wrong+="$way $found; "
  done
done
[ -z "$wrong" ] || bug "$wrong"
holds "each answer was right, or the job halted"
