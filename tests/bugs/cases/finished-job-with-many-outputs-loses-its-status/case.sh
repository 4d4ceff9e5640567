# Class: broken promise
# Promise: docs/promises.md, `RightAnswer`: the exit status is the program's
# Shows: A job leaves more files than its record has room for. `resume` gives 125 for good, though all are there.
# Control: it still halts once the smallest is gone (part of this case).
deep=$(printf '%0250d/' {1..10}); mkdir -p $deep
"$ts" run -n 2 --job-dir "$dir/job" -- bash -c "for n in {1..150}; do echo \$n >$deep\$n; done; : >${deep}empty" || unsure "the job failed"
"$ts" resume "$dir/job" || bug "status $?, with all of its files there"
rm ${deep}empty
"$ts" resume "$dir/job" && bug "status 0, with a file gone"
holds "every file was checked"
