# Class: lost-job
# Needs: plain use
# Promise: `as-linux`, `exit-status`. A REGRESSION of 247f5312
# Happens: a program keeps 900 MiB of hashes in a heap that has PROT_EXEC, as some runtimes map theirs. The job has part of a machine, and pins no thread.
#   When all its work is done it halts, since it "has generated code with the instruction rdpid". The earlier build gives status 0.
# Cause: crates/linux/src/memory/generated.rs, `check_code`, searches all that may run. Those four bytes come once in 512 MiB of random data. Only read.
# Fix: search only pages from which code was fetched, as by giving PROT_EXEC at the first fault. Or believe a match only if the bytes around it decode as code.
# Control: the heap lacks PROT_EXEC.
# Repeats: 2 of 2 runs; the control 0 of 2
build job
core=$(taskset -cp $$ | grep -o '[0-9]*$')
[ "$core" -ge 2 ] || unsure "needs a third core"
how="exec"; [ -z "${CONTROL:-}" ] || how=
found=$(timeout 100 taskset -c "$core" "$ts" run --nodes 2 -- "$dir/job" $how 2>&1)
case $?:$found in 0:*"done") holds "it finished" ;; 125:*rdpid*) bug "status 125: ${found##*): }" ;; esac
unsure "$found"
