# Class: broken promise
# Promise: docs/compatibility.md names every way in which `mremap` differs
# Shows: `mremap` gives ENOMEM when a MAP_NORESERVE mapping is to grow to 1 TiB.
# Control: the native run, which is checked first.
build job
[ "$("$dir/job")" = grown ] || unsure "it fails natively"
said=$(timeout 60 "$ts" run --nodes 2 --cores-per-node 1 -- "$dir/job") || unsure "the job failed"
[ "$said" = grown ] && holds "it did as it does natively"
bug "$said"
