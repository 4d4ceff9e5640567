# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`, `sysv`, `no-lost-store`
# Happens: a program lets go of a segment by `munmap` or `shmdt`, maps its own table there with MAP_FIXED, and then removes the segment. IPC_RMID unmaps
#   the table. The next `mmap` gets its addresses, so the program reads 9 where it stored 8, with status 0 and no warning. Without that `mmap` it gets SIGSEGV.
#   The `munmap` form is a regression of 4227af23. The `shmdt` form is older.
# Cause: `change` (linux/src/memory/segments.rs:205) unmaps the addresses of a segment that has gone, whatever is there now. `note_unmapped`
#   (tasks/src/segments.rs) now brings the count to 0, so `munmap` leads there too. Read, and it fits the control.
# Fix: unmap only the regions that are the segment's, or forget its place in `map_over`. `take_abandoned` is as blind: `map_over` leaves the span in `abandoned`.
# Control: the segment is removed before the table is mapped.
# Repeats: 6 of 6 runs; the control 0 of 3
build job
when=late; [ -z "${CONTROL:-}" ] || when=early
for how in ${HOW:-munmap shmdt}; do
  [ "$("$dir/job" $how $when)" = 8 ] || unsure "it fails on Linux"
  said=$(timeout --foreground 50 "$ts" run --nodes 2 -- "$dir/job" $how $when 2>"$dir/err"); status=$?
  cat "$dir/err"
  case $status:$said in
    0:8) ;;
    125: | 3:) grep -q 'segment' "$dir/err" || unsure "status $status" ;;
    0:* | 139:) bug "after $how: status $status and '$said', and natively 8" ;;
    *) unsure "status $status" ;;
  esac
done
holds "the table stayed, or its place was refused"
