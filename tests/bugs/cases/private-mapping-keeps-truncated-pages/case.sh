# Class: wrong answer
# Promise: as on Linux, where a private mapping loses the pages that are cut off its file, even those that it has stored to
# Shows: the program stores to a private mapping, and empties and refills the file. It sees the old page. The other letters are for a page that was read
#   and then made writable, one that `mremap` has moved, and one that a child has changed in the file.
# Control: the native run, which is checked first.
# Limit: 120
build job
[ "$(timeout 20 "$dir/job")" = nsnnsn ] || unsure "it fails natively"
found=$(timeout 60 "$ts" run --nodes 2 -- "$dir/job")
[ "$?:$found" = 0:nsnnsn ] && holds "it did as it does natively"
bug "it read '$found', for 'nsnnsn'"
