# Class: broken promise
# Promise: docs/compatibility.md names every way in which `mlock` differs
# Shows: MADV_DONTNEED succeeds on a locked page, and zeroes it. Linux gives EINVAL.
# Control: the native run, which is checked first.
build job
[ "$("$dir/job")" = kept ] || unsure "it fails natively"
said=$(timeout 60 "$ts" run --nodes 2 --cores-per-node 1 -- "$dir/job") || unsure "the job failed"
[ "$said" = kept ] && holds "it did as it does natively"
bug "$said"
