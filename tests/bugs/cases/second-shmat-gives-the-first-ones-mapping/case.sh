# Class: wrong-answer
# Needs: plain use
# Promise: `sysv`, `as-linux`. "A segment has one address and is always writable", and its memory "stays mapped until the segment is removed"
# Happens: a program detaches a segment by `munmap`, maps something else, and calls `shmat` again. Linux gives the segment's data. Here the data is gone, and
#   `shmat` returns the address of the other mapping, with status 0. After `mprotect(PROT_READ)` and `shmdt`, a new `shmat` is still read-only: SIGSEGV.
# Cause: `shmat` (linux/src/memory/segments.rs:70) returns the old address and never looks at what is there. Only a keyed segment is kept from `munmap`
#   (tasks/src/segments.rs `kept`). Read, and it fits the control.
# Fix: keep every segment's memory until it is gone, count `munmap` as a detachment, and reset rights and locks at the last one. A lock by `mlock` outlives `shmdt` too.
# Control: a plain `shmdt`.
# Repeats: 6 of 6 runs; the control 0 of 2
build job
ways="unmapped protected replaced"; [ -z "${CONTROL:-}" ] || ways=plain
for way in $ways; do
  [ "$("$dir/job" $way)" = 'table!' ] || unsure "it fails on Linux"
  found=$(timeout 50 "$ts" run --nodes 2 -- "$dir/job" $way)
  case $?:$way:$found in 0:*':table!' | 125:replaced:) ;; 0:* | 125:* | 139:*) bug "$way: the segment reads '$found'" ;; *) unsure "$way: '$found'" ;; esac
done
holds "it had the segment again, or halted if that was replaced"
