# Class: wrong answer
# Promise: as on Linux, where a store to a shared mapping is in its file at once
# Shows: a program stores to a mapping of a sparse file, and then looks for the file's data with SEEK_DATA, as one does to copy it. It is told that there is none.
# Control: the native run, which is checked first.
# Limit: 120
build job
[ "$(timeout 20 "$dir/job")" = found ] || unsure "it fails natively"
found=$(timeout 60 "$ts" run --nodes 2 -- "$dir/job")
[ "$?:$found" = 0:found ] && holds "it found the data"
bug "the data was '$found'"
