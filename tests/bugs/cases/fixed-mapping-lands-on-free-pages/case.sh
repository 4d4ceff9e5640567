# Class: wrong answer
# Promise: docs/promises.md, promise 1: "Every load returns the latest store to that address"
# Shows: a program maps a small table with MAP_FIXED, among the free pages of a segment that our allocator is using. That later gives the same
#   memory out, so the table is overwritten and the status is 0. A halt that names --no-allocator is a legitimate fix.
# Seen: at 13fc655, and with the first fix of fixed-mapping-lands-on-the-heaps. Control: to map over blocks that `malloc` gave must still work, with that option at least.
build near
[ "$("$ts" run --nodes 2 --placement spread --no-allocator -- "$dir/near" own)" = "0 wrong" ] || bug "a program cannot map over its own blocks"
for way in own free beside; do
  said=$("$ts" run --nodes 1 -- "$dir/near" $way 2>"$dir/err"); status=$?
  [ $status = 125 ] && grep -q -e --no-allocator "$dir/err" && continue
  [ "$status $said" = "0 0 wrong" ] || bug "with \`$way\` the status was $status, with \"$said\""
done
holds "the table was left alone, or the job halted"
