# Class: wrong answer
# Promise: docs/children.md: if another process changes a page that the job holds, the job halts
# Shows: another process stores to a large file on tmpfs that both have mapped, says so, and takes the store back after 3 ms. The job finds that the store
#   is still there, and yet loads the old byte. The status is 0.
# Control: the file has 4 KiB, so its mapping is direct.
build both
place=$(mktemp -d -p /dev/shm) && cd "$place" || unsure "needs /dev/shm"
trap 'rm -r "$place"' EXIT
for try in 1 2 3 4 5; do
  rm -f data news set ready
  truncate -s "$([ -n "${CONTROL:-}" ] && echo 4K || echo 1M)" data; mkfifo news
  "$dir/both" other & other=$!
  within 10 test -e set || unsure "the other process did not start"
  said=$(timeout 30 "$ts" run --nodes 1 -- "$dir/both" 2>"$dir/err"); status=$?
  kill $other
  case $status:$said in
    0:right) ;;
    0:wrong) bug "the job loaded a byte that the file did not have" ;;
    *) grep -q 'another process has changed' "$dir/err" || unsure "status $status: $(cat "$dir/err")" ;;
  esac
done
holds "the job saw the store, or halted"
