# Class: wrong answer
# Promise: as on Linux, where a page of a private mapping shows the file until the program stores to that page
# Shows: another process writes over a library that the job has loaded. Linux shows the new bytes everywhere. The job keeps the pages that it had read.
# Cause: code is not watched (`is_worth_watching` in origin/src/files/mapped/watch.rs), and pages that have been read from it are kept.
# Tried: nothing. The check that guards the program would also halt a job that rewrites a library after `dlclose`, as it may.
# Limit: 120
build job -shared -fPIC -DEDITION=2 && mv "$dir/job" "$dir/new"
build job -shared -fPIC -DEDITION=1 && mv "$dir/job" "$dir/library"
build job
"$ts" run --nodes 2 --checkpoint-every never -- "$dir/job" "$dir/library" >"$dir/out" &
job=$!
within 60 test -e begun || unsure "it did not begin"
dd if="$dir/new" of="$dir/library" conv=notrunc status=none
touch go
ends 60 $job || bug "it hangs"
[ "$status:$(cat "$dir/out")" = "0:2 2" ] && holds "it saw the new library"
[ $status != 0 ] && [ ! -s "$dir/out" ] && holds "it gave no answer"
bug "status $status: $(cat "$dir/out")"
