# Class: wrong answer
# Promise: docs/children.md: if another process changes a page that the job holds, the job halts
# Shows: as `copied-mapping-misses-a-change-that-is-undone`, but the other process has the file only for a moment, or is root while the job is not.
#   The file is the job's own, and only its user may write it. The job loads an old byte, and the status is 0.
# Control: that case.
needs_root; needs setpriv; build passer
place=$(mktemp -d -p /dev/shm) && cd "$place" || unsure "needs /dev/shm"
trap 'rm -r "$place"' EXIT
cp "$ts" "$dir/tessellate"; chmod 777 . "$dir" "$dir/state"
for way in ${ways:-read write read write read write}; do
  rm -f data news set ready
  truncate -s 4M data; mkfifo -m 666 news; chmod 644 data; chown 65534 data
  "$dir/passer" other & other=$!
  within 30 test -e set || unsure "the other process did not start"
  said=$(setpriv --reuid=65534 --regid=65534 --clear-groups "$dir/tessellate" run --nodes 1 -- "$dir/passer" $way 2>&1); status=$?
  kill $other
  case $status:$said in
    0:*right | 125:*'another process has changed'*) ;;
    0:*wrong) bug "with a mapping to $way, the job loaded a byte that the file did not have" ;;
    *) unsure "status $status: $said" ;;
  esac
done
holds "the job saw the store, or halted"
