# Class: lost-data
# Needs: an ordinary fault
# Promise: docs/files-and-failures.md: a child's files "are synced before the next checkpoint or the exit".
# Happens: A child writes under one of the machine's own directories, which is on FUSE, or on overlayfs as in any container. The file is never synced
#   by its name, and the status is 0. Here /etc has such a directory only in the case's own namespace.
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
mount --bind "$dir/net" /etc/opt || unsure "needs /etc/opt"
for pace in 1000h never; do
  "$ts" run -n 2 --job-dir "$dir/$pace" --checkpoint-every $pace -- "$dir/script" "sh mkdir /etc/opt/a && seq 9 >/etc/opt/a/x && mv /etc/opt/a /etc/opt/$pace" || unsure "the job failed"
  for name in /$pace/x /$pace; do grep -qx "$name" "$dir/synced" || bug "the server was never asked to sync $name"; done
done
holds "the file and its directory were synced"
