# Class: wrong answer
# Promise: docs/promises.md, promise 1: "Every load returns the latest store to that address"
# Shows: a program maps a table with MAP_FIXED at 4 GiB, 16 TiB or 32 TiB, which natively are free. Here the program itself, its largest mapping
#   and its libraries began at just those addresses. It crashed, or lost that mapping's content with status 0.
# Seen: every time. Control: natively.
build round -pie -fPIE
for at in 0x100000000000 0x200000000000 0x100000000; do
  [ "$("$dir/round" $at 16)" = "0 wrong" ] || unsure "it fails natively"
  said=$("$ts" run --nodes 2 -- "$dir/round" $at 16); status=$?
  [ "$status $said" = "0 0 wrong" ] || bug "at $at the status was $status, with \"$said\""
done
holds "nothing was in the table's way"
