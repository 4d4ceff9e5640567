# Class: lost job
# Promise: docs/failures.md: a job halts if its nodes "have too little memory"
# Shows: a heap of 1,016 MiB halts with "out of memory" on four nodes of 256 MiB. A heap that is spread evenly may get further, and then halt after a resume.
# Seen: every time. Control: 980 MiB (part of this case).
build fill
run() { "$ts" run --nodes 4 --memory-per-node 256M -- "$dir/fill" $1 2>"$dir/err"; }
run 980 || unsure "a smaller heap does not fit either"
run 1016 && holds "it fitted"
grep -q 'out of memory' "$dir/err" || unsure "it failed otherwise"
bug "1,016 MiB do not fit in 1,024"
