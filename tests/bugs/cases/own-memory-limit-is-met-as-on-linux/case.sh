# Class: wrong answer
# Promise: docs/compatibility.md, `prlimit64`: `RLIMIT_AS` and `RLIMIT_DATA` are enforced once the program lowers them
# Shows: a program is refused nothing at its own limit. It must be, or halt if our allocator's heaps are what passes it, and must go on while it fits.
# Control: the native run, which is checked first.
build job
check() { # EXPECTED LIMIT WAY [OPTION...]
  wanted=$("$dir/job" $2 $3) || unsure "$2 $3 fails natively"
  got=$(timeout 60 "$ts" run --nodes 2 --cores-per-node 1 --placement spread "${@:4}" -- "$dir/job" $2 $3 2>&1); status=$?
  case $1:$status:$got in native:0:"$wanted" | halt:125:*--no-allocator*) ;; *) bug "${*:2}: status $status and '$got', for '$wanted'" ;; esac
}
for limit in as data; do
  for way in maps fits raised; do check native $limit $way; done
  check native $limit blocks --no-allocator
  check halt $limit blocks
  check halt $limit again
done
holds "each was refused as it is natively, or halted and said why"
