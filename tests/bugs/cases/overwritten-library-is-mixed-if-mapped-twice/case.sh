# Class: wrong answer
# Promise: as on Linux, where a page of a private mapping shows the file until the program stores to that page
# Shows: as overwritten-library-is-half-old, if the program maps the library's file again after the change, or has also mapped it shared.
# Control: the native run, which is checked first. A program that has closed the library before the change must go on with the new one.
# Limit: 120
build job -shared -fPIC -DEDITION=2 && mv "$dir/job" "$dir/new"
build job -shared -fPIC -DEDITION=1 && mv "$dir/job" "$dir/old"
build job
attempt() {
  rm -f begun go; cp "$dir/old" "$dir/library"
  "$@" "$dir/job" "$dir/library" $way >"$dir/out" & job=$!
  within 60 test -e begun || unsure "it did not begin"
  dd if="$dir/new" of="$dir/library" conv=notrunc status=none; touch go
  ends 60 $job || bug "$way: it hangs"
  found=$status:$(cat "$dir/out")
}
mixed=
for way in again shared closed; do
  attempt; [ "$found" = "0:2 2" ] || unsure "the control failed"
  attempt "$ts" run --nodes 2 --checkpoint-every never --
  [ "$found" = "0:2 2" ] || { [ $way != closed ] && [ "$found" = 125: ]; } || mixed+="$way: $found; "
done
[ -z "$mixed" ] || bug "$mixed"
holds "no answer was a mix"
