# Class: lost-job
# Promise: docs/compatibility.md, `shmget`: when the program ends, a segment that still has its key is left as a real one
# Shows: `childs-keyed-segment-halts-the-end`, where the segment has also been unmapped or protected. A later program must find its bytes.
# Control: the native run, which is checked first.
needs_root; needs unshare; build job
for way in child unmap protect; do
  leave() { unshare --ipc bash -c '"${@:3}" "$1" $2 && "$1" find' - "$dir/job" $way "$@"; }
  leave || unsure "it fails natively"
  leave timeout 60 "$ts" run --nodes 2 -- || bug "$way: status $?"
done
holds "a later program found the bytes each time"
