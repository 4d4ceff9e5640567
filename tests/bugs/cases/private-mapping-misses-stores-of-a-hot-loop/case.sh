# Class: wrong answer
# Promise: as on Linux, where a page of a private mapping shows the file until the program stores to that page
# Shows: as private-mapping-misses-unsaved-stores, once so many stores have been made that the shared mapping is a copy again. The private one is
#   read by a load, by a call, by a forked child, and after a resume.
# Control: the native run, which is checked first.
build views
touch gate
[ "$(timeout 20 "$dir/views")" = abcde ] || unsure "it fails natively"
rm gate ready data
"$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/views" >"$dir/out" & job=$!
within 60 test -e ready && within 20 checkpoint && kill -TERM $job && ends 30 $job || unsure "the job did not stop"
touch gate
timeout 60 "$ts" resume "$dir/job" >>"$dir/out" || unsure "the job did not go on"
[ "$(cat "$dir/out")" = abcde ] && holds "it did as it does natively"
bug "it read '$(cat "$dir/out")', for 'abcde'"
