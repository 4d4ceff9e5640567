# Class: wrong answer
# Promise: as on Linux, where all who map a file shared have one memory; or else the job halts
# Shows: the job and another process use one large mapped file, on disk and on tmpfs. Additions to one counter are lost. A store that is told of
#   by a line in a file, a signal or a small mapped file is not there to read. A job that only reads the file mixes old pages with new.
# Control: the native runs, which are checked first.
build job
shm=$(mktemp -d -p /dev/shm) || unsure "needs /dev/shm"
trap 'rm -rf "$shm"' EXIT
attempt() {
  rm -f "$place/data" begun ./done told
  truncate -s 4M "$place/data"; truncate -s 4K flag; printf '\0' 1<>flag; : >told
  "$dir/job" "$place/data" other $way >"$dir/other" & local other=$!
  within 20 test -e ready || unsure "it did not start"
  found=$(timeout 50 "$@" "$dir/job" "$place/data" $other $way 2>"$dir/err"); local ended=$?
  touch ./done; ends 20 $other || unsure "$way: the other process did not end"
  found=$ended:$found$(cat "$dir/other"); rm ready
}
wrong=
for place in . "$shm"; do
  for way in add read line signal flag; do
    attempt env; [ "$found" = 0:right ] || unsure "$way fails natively: $found"
    attempt "$ts" run --nodes 2 --
    [ "$found" = 0:right ] && continue
    [[ $way =~ add|read ]] && [ "$found" = 125: ] && grep -q "another process has changed" "$dir/err" && continue
    wrong+="$way $found; "
  done
done
[ -z "$wrong" ] || bug "$wrong"
holds "each answer was right, or the job halted"
