# Class: wrong answer
# Promise: as on Linux, where a page of a private mapping shows the file until the program stores to that page
# Shows: threads read one word of a private mapping while `pwrite` changes another. The page is taken for falsely shared and is split. From then on it shows no write.
# Limit: 120
build job
for option in "" --split-at-random; do
  found=$(timeout 60 "$ts" run --nodes 4 --placement spread --checkpoint-every never $option -- "$dir/job")
  [ "$?:$found" = 0:0 ] || bug "it missed write '$found' $option"
done
holds "it saw every write"
