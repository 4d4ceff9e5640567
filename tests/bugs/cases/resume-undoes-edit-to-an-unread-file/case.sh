# Class: lost data
# Promise: tests/bugs/README.md: "A restore destroys only what this job wrote"
# Shows: the job is given a locked file with `9<>`, and never touches it. It is stopped, and the file is rewritten or replaced. Going on must leave that as it is.
needs flock
script='echo waiting >&2; until [ -e ../gate ]; do :; done'
submit() { exec 9<>lock; flock 9; exec "$ts" run -n 2 --job-dir "$dir/job" -- bash -c "$script" >/dev/null; }
resume() { "$ts" resume "$dir/job" >/dev/null; }
for change in 'echo newer >lock' 'echo newer >next; mv next lock'; do
  for way in submit resume; do
    rm -rf "$dir"/{job,gate,err}; echo old >lock
    (submit) 2>"$dir/err" & job=$!
    within 20 grep -q waiting "$dir/err" && kill $job && ends 20 $job && [ $status = 143 ] || unsure "the job did not stop"
    eval "$change"; touch "$dir/gate"
    ($way); status=$?
    [ "$status $(cat lock)" = "0 newer" ] || bug "status $status from $way after '$change', and the file has $(cat lock)"
  done
done
holds "the edit was kept, and the job went on"
