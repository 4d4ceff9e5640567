# Class: wrong answer
# Promise: as on Linux
# Shows: on ext4, `fallocate` that shifts a file's bytes takes away the stores in private mappings of them. In a job they stay.
# Control: the native run. On other file systems the stores stay there too, or the call fails.
# Limit: 120
build job
native=$(timeout 20 "$dir/job") || unsure "it fails natively"
found=$(timeout 60 "$ts" run --nodes 2 -- "$dir/job")
[ "$?:$found" = "0:$native" ] && holds "it did as it does natively"
bug "it read '$found', for '$native'"
