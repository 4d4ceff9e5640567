# Class: wrong answer
# Promise: docs/promises.md: a program gives its native answer
# Shows: no lock on memory is remembered. So `mprotect` and `mremap` of a locked mapping copy nothing, and no advice is refused.
#   The program checks that, and that locks end where Linux ends them, before and after a stop and a resume.
# Control: the native run, which is checked first.
build job
touch go; "$dir/job" || unsure "it fails natively, as it does with a low limit on locked memory"
rm go ready
"$ts" run --nodes 2 --cores-per-node 1 --job-dir "$dir/job.d" -- "$dir/job" & job=$!
within 60 eval '[ -e ready ] || gone $job' || unsure "it did not start"
kill $job; ends 60 $job
[ $status = 143 ] || bug "status $status before the stop"
touch go
timeout 60 "$ts" resume "$dir/job.d" || bug "status $? after the resume"
holds "each call did as it does natively"
