# Class: lost-job
# Needs: plain use
# Promise: `sysv`: segments work within the job and its forked children. `as-linux`, `finishes`
# Happens: a forked child makes a keyed segment, which nobody removes. The program does all its work and exits. The job then halts with 125, "leaving the segment ... (Errno(13))",
#   and output that was held for a pipe is not given. 0.2.0 gives 0. So it is if the program has made a segment `PROT_NONE`, or has detached it by `munmap` (Errno(14)).
# Cause: crates/linux/src/memory/segments.rs, `leave`: it reads the bytes through the ending process's own mapping, which needs that to be a holder and readable. Only read.
# Fix: keep a keyed segment's memory until the job ends, whoever made it, and read it without regard to protection.
# Control: the parent makes the segment.
# Repeats: 3 of 3 runs, where 0.2.0 holds; the control 0 of 2
needs_root; needs unshare
build job
[ "$(unshare --ipc "$dir/job")" = "done" ] || unsure "it fails natively"
said=$(unshare --ipc timeout 60 "$ts" run --nodes 2 --job-dir "$dir/job.d" -- "$dir/job" ${CONTROL:+parent})
case $?:$said in 0:done) holds "it finished" ;; 125:*) bug "it halts at its end, with the output '$said'" ;; *) unsure "the job failed" ;; esac
