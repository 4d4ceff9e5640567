# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`, a failure may cost time, but never a right answer.
# Happens: A job that began under `ulimit -n 2048` is resumed under 512, as by a standby or in another allocation. Its next phase opens 600 files, and got
#   EMFILE at about 350. It made do with those, and ended with status 0. It should halt, and finish once it has its limit again.
# Control: It is resumed under its own limit.
needs prlimit; build takes-all
prlimit --nofile=2048 "$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/takes-all" files 600 >"$dir/out" 2> >(cat >"$dir/err") & job=$!
within 30 grep -qx started "$dir/err" && checkpoint || unsure "no checkpoint: $(cat "$dir/err")"
kill -TERM $job; ends 60 $job || unsure "it did not stop"
touch gate
resume() { timeout 60 prlimit --nofile=$1 "$ts" resume "$dir/job" >>"$dir/out" 2> >(cat >"$dir/err"); status=$?; }
if [ -z "${CONTROL:-}" ]; then
  resume 512
  [ $status != 0 ] || bug "status 0, and $(cat "$dir/out") for 600"
  [ $status = 125 ] && within 10 grep -q 'raise `ulimit -Hn`' "$dir/err" || unsure "status $status: $(cat "$dir/err")"
fi
resume 2048
[ "$status $(cat "$dir/out")" = "0 600" ] || bug "under its own limit: status $status, and $(cat "$dir/out" "$dir/err")"
holds "600"
