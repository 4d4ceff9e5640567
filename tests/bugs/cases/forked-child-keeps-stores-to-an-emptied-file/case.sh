# Class: wrong answer
# Promise: docs/children.md: "Private mappings follow their files, in forked children too"
# Shows: a file is cut short and grown again while a forked child sleeps. On Linux the child loses its stores to the pages that were cut off.
#   Here it keeps them, and never sees the new bytes. The status is 0.
# Seen: every time. Control: the native run (part of this case).
build job
right="Axxx yyyy CCCz "
[ "$("$dir/job")" = "$right" ] || unsure "the native run failed"
for options in "--nodes 1" "--nodes 3 --placement spread --migrate-every 5ms"; do
  said=$("$ts" run $options -- "$dir/job"); status=$?
  [ "$status $said" = "0 $right" ] || bug "with $options, status $status: $said"
done
holds "the child lost just those stores"
