# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`: a program gives its native answer, and a partial call differs only as noted. `order`.
# Happens: A program maps a file privately and writable with MAP_POPULATE, which on Linux copies every page. So do MAP_LOCKED, mlock, mlockall and
#   MADV_POPULATE_WRITE. It then rewrites the file from that copy. Here the pages still follow the file, so half of its data is destroyed, with status 0.
# Cause: crates/linux/src/memory/map.rs `make` ignores both flags, and advice.rs has MADV_POPULATE_WRITE among the HINTS and does nothing for mlock. Read, and the control agrees.
# Fix: Take each page before the file's end for writing, in private writable mappings of files. Also for mlockall, and mprotect or mremap of a locked range.
#   Nearby: MADV_POPULATE_READ gives 0 past a file's end (Linux: EFAULT), and MADV_DONTNEED zeroes locked pages (Linux: EINVAL).
# Control: The program copies each page by storing to it.
# Repeats: 3 of 3 runs; the control 3 of 3
build guest
ways=${ways:-MAP_POPULATE MAP_LOCKED mlock MADV_POPULATE_WRITE} bad=
[ -z "${CONTROL:-}" ] || ways=stores
for how in $ways; do
  [ "$("$dir/guest" $how "$dir/native")" = 0 ] || unsure "$how fails natively too"
  wrong=$(timeout 30 "$ts" run -n 2 -- "$dir/guest" $how "$dir/$how") || unsure "the job failed"
  [ "$wrong" = 0 ] || bad="$bad $how:$wrong"
done
[ -z "$bad" ] || bug "status 0, but so many of the file's 16 pages are wrong:$bad"
holds "the file is reversed"
