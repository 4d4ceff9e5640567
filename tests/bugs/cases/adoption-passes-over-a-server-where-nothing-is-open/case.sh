# Class: lost-data
# Needs: an ordinary fault
# Promise: docs/failures.md: "The program's status is given only once its files are on disk."
# Happens: A process has written and closed a file on FUSE, where it has neither its directory nor an open file. It is adopted, and that
#   checkpoint counts though the file was never synced.
# Control: the same mount, once it is read-only, is no obstacle.
if [ $$ != 1 ]; then
  needs_root; needs unshare pkg-config; [ -c /dev/fuse ] && pkg-config fuse3 || unsure "needs FUSE and libfuse3-dev"
  exec unshare --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
read -ra fuse < <(pkg-config --cflags --libs fuse3)
build netfs -DTRAITS=TELLS_OF_SYNCS "${fuse[@]}"; build script
mkdir "$dir/server" "$dir/net"
"$dir/netfs" "$dir/server" "$dir/net" >>"$dir/synced" &
within 10 mountpoint "$dir/net" || unsure "cannot mount"
# is_adopted NAME: has the process $pid adopted, and lets it finish.
is_adopted() {
  "$ts" adopt $pid -n 2 --job-dir "$dir/job-$1" 2>"$dir/err-$1" &
  within 30 grep -q "adopted process" "$dir/err-$1" || bug "$1: it was not adopted: $(cat "$dir/err-$1")"
  touch "$dir/go-$1"
  ends 30 $pid && [ $status = 0 ] && [ "$(cat "$1")" = "$(seq 2)" ] || bug "$1: the process did not finish"
}

"$dir/script" "append $dir/net/closed 1" "append trusted 1" "await $dir/go-trusted" "append trusted 2" >/dev/null 2>"$dir/said" & pid=$!
within 20 test -s trusted || unsure "it did not start"
"$ts" adopt $pid -n 2 --job-dir "$dir/refused" 2>"$dir/err" & launcher=$!
has_answered() { gone $launcher || grep -q "adopted process" "$dir/err"; }
within 30 has_answered || unsure "no answer"
grep -q "adopted process" "$dir/err" && bug "a checkpoint counts, and the closed file was never synced"
ends 10 $launcher && [ $status = 125 ] && grep -q "$dir/net,.*TESSELLATE_TRUST_SYNCS" "$dir/err" || unsure "another refusal: $(cat "$dir/err")"
TESSELLATE_TRUST_SYNCS=1 is_adopted trusted

mount -o remount,bind,ro "$dir/net" || unsure "cannot make it read-only"
"$dir/script" "append read-only 1" "await $dir/go-read-only" "append read-only 2" >/dev/null 2>"$dir/said" & pid=$!
within 20 test -s read-only || unsure "it did not start"
is_adopted read-only
holds "the adoption was refused, did no harm, and was made on the user's word"
