# Class: wrong answer
# Promise: docs/promises.md: a program gives its native answer
# Shows: just after a `fork`, the child unmaps a page, and still finds it in /proc/self/maps.
# Control: the native run, which is checked first. The parent must still have the page.
build job
"$dir/job" || unsure "it fails natively"
timeout 60 "$ts" run --nodes 2 --cores-per-node 1 -- "$dir/job"
case $? in 0) holds "only the parent lists the page" ;; 1) bug "the child lists it" ;; 2) bug "the parent has lost it" ;; *) unsure "the job failed" ;; esac
