# Class: wrong answer
# Promise: as on Linux, where a page of a private mapping shows the file until the program stores to that page
# Shows: another process writes over a library that the job has loaded. Linux shows the new bytes everywhere. The job kept the pages that it had read,
#   and took the others from the new library, also after a checkpoint and a recovery.
# Control: a library that is only touched, or replaced by renaming, or rewritten between `dlclose` and `dlopen`, halts nothing.
# Limit: 120
build job -shared -fPIC -DEDITION=2 && mv "$dir/job" "$dir/new"
build job -shared -fPIC -DEDITION=1 && mv "$dir/job" "$dir/old"
build job && mv "$dir/job" "$dir/program"
overwrite() { dd if="$dir/new" of="$dir/library" conv=notrunc status=none; }
renew() { cp "$dir/new" "$dir/copy" && mv "$dir/copy" "$dir/library"; }
freshen() { touch "$dir/library"; }
overwrite_and_fail() { overwrite; checkpoint || unsure "no checkpoint"; kill -9 "$(worker 0)"; }
attempt() {
  rm -rf begun go "$dir/job"; cp "$dir/old" "$dir/library"
  "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/program" "$dir/library" $2 >"$dir/out" 2>"$dir/err" &
  job=$!
  within 60 test -e begun || unsure "it did not begin"
  $1; touch go
  ends 60 $job || bug "$1: it hangs"
  found=$status:$(cat "$dir/out")
}
for change in overwrite overwrite_and_fail; do
  attempt $change
  [ "$found" = "0:2 2" ] || { [ "$found" = 125: ] && grep -q overwritten "$dir/err"; } || bug "$change: $found $(cat "$dir/err")"
done
for change in freshen renew; do
  attempt $change; [ "$found" = "0:1 1" ] || bug "$change: $found $(cat "$dir/err")"
done
attempt overwrite close; [ "$found" = "0:2 2" ] || bug "after dlclose: $found $(cat "$dir/err")"
holds "no answer was a mix"
