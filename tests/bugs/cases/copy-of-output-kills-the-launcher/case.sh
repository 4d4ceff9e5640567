# Class: lost job
# Promise: docs/promises.md, `RightAnswer`: the exit status is the program's
# Shows: a command raises its own `ulimit -f`, and writes beyond the launcher's. At the exit the launcher copied that output, and died of SIGXFSZ.
[ "$(ulimit -Hf)" = unlimited ] || unsure "needs no hard limit on the size of files"
ulimit -Sf 200000
"$ts" run --nodes 2 --job-dir "$dir/job" -- sh -c 'ulimit -Sf unlimited; dd if=/dev/zero bs=1M seek=300 count=1; true' >out; status=$?
[ "$(stat -c %s out)" = $((301 << 20)) ] || unsure "the output is not whole"
[ $status = 0 ] || bug "the program gave 0, and the launcher $status"
holds "the job ended well"
