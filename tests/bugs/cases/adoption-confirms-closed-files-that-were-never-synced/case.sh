# Class: lost-data
# Needs: an ordinary fault
# Promise: docs/failures.md: "The program's status is given only once its files are on disk."
# Happens: A process has written and closed a file on FUSE or overlayfs, and is then adopted. Nothing names that file, and `syncfs` proves nothing
#   there, but the adoption's checkpoint counts.
# Found by: the model that fixed `fuse-is-never-asked-to-sync`
if [ $$ != 1 ]; then
  needs_root; needs unshare pkg-config; [ -c /dev/fuse ] && pkg-config fuse3 || unsure "needs FUSE and libfuse3-dev"
  exec unshare --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
read -ra fuse < <(pkg-config --cflags --libs fuse3)
build netfs -DTRAITS=TELLS_OF_SYNCS "${fuse[@]}"; build script
mkdir "$dir/server" "$dir/net"
"$dir/netfs" "$dir/server" "$dir/net" >>"$dir/synced" &
within 10 mountpoint "$dir/net" || unsure "cannot mount"
mkdir "$dir"/{lower,upper,work,layer}
mount -t overlay -o "lowerdir=$dir/lower,upperdir=$dir/upper,workdir=$dir/work" layer "$dir/layer" || unsure "no overlayfs"
for place in net layer; do
  (cd "$dir/$place" && exec "$dir/script" "append closed 1" "await $dir/go-$place" "append closed 2") >/dev/null 2>"$dir/said" & pid=$!
  within 20 test -s "$dir/$place/closed" || unsure "it did not start"
  "$ts" adopt $pid -n 2 --job-dir "$dir/refused-$place" 2>"$dir/err" & launcher=$!
  has_answered() { gone $launcher || grep -q "adopted process" "$dir/err"; }
  within 30 has_answered || unsure "no answer"
  grep -q "adopted process" "$dir/err" && bug "a checkpoint counts, and the closed file in $place was never synced"
  ends 10 $launcher && [ $status = 125 ] && grep -q TESSELLATE_TRUST_SYNCS "$dir/err" || unsure "another refusal: $(cat "$dir/err")"
  TESSELLATE_TRUST_SYNCS=1 "$ts" adopt $pid -n 2 --job-dir "$dir/trusted-$place" 2>"$dir/err" &
  within 30 grep -q "adopted process" "$dir/err" || bug "the user's word was not taken: $(cat "$dir/err")"
  touch "$dir/go-$place"
  ends 30 $pid && [ $status = 0 ] && [ "$(cat "$dir/$place/closed")" = "$(seq 2)" ] || bug "the process did not finish"
done
holds "each adoption was refused, did no harm, and was made on the user's word"
