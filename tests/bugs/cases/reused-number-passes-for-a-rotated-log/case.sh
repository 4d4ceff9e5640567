# Class: wrong-answer
# Needs: plain use
# Promise: `files`, `beside-others`: an output that others have deleted comes back, and their files are left alone.
# Happens: on a network file system a job appends to a.tsv, and is stopped with only its header there. Somebody deletes that half-made file, and another sample's
#   run writes b.tsv, with the same header, to which the server gives the freed inode number. `resume` takes b.tsv for a.tsv, rotated. It gives 0 and no warning.
#   a.tsv never comes back, and its rows are in b.tsv. By reading, any file will do if a.tsv was empty at the checkpoint.
# Cause: `rotated_to` (rollback/src/restore/rotated.rs:68) goes by `are_of`, which takes the number alone where there is no time of birth, and by the bytes in front.
#   Read, and the control confirms it.
# Fix: without a time of birth, compare file handles, which have a generation, or halt. The two `restored-project-swaps-*` have the same mistake.
# Control: b.tsv is made before a.tsv is deleted, and so has another number.
# Repeats: 6 of 6 runs; the control 0 of 6
if [ $$ != 1 ]; then
  needs_root; needs unshare pkg-config mkfs.ext4; [ -c /dev/fuse ] && pkg-config fuse3 || unsure "needs FUSE and libfuse3-dev"
  exec unshare --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
read -ra flags < <(pkg-config --cflags --libs fuse3)
build rows
# A real server's listings have the files' numbers.
sed 's/add(b, e->d_name, 0,/add(b, e->d_name, \&(struct stat){.st_ino = e->d_ino},/' "$here/netfs.c" | cc -w -DTRAITS=WRITE_THROUGH -xc - -o "$dir/netfs" "${flags[@]}" || unsure "cannot build netfs"
start_daemons 2
mkdir "$dir"/{server,net}; truncate -s 64M "$dir/image"
mkfs.ext4 -q -N 1000 "$dir/image" && mount -o loop,noinit_itable "$dir/image" "$dir/server" || unsure "cannot mount a loop device"
"$dir/netfs" "$dir/server" "$dir/net" &
within 10 mountpoint "$dir/net" && cd "$dir/net" || unsure "cannot mount"
"$ts" run --hosts "$hosts" --key "$dir/key" --no-standby --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/rows" "$dir/end" >/dev/null 2> >(cat >"$dir/err") & job=$!
within 30 grep -qx one "$dir/err" && checkpoint || unsure "no checkpoint: $(cat "$dir/err")"
kill $job; ends 60 $job && [ $status = 143 ] || unsure "it did not stop: $(cat "$dir/err")"
number=$(stat -c %i a.tsv)
other() { printf '%s\n' header row-of-b >b.tsv; }
if [ -n "${CONTROL:-}" ]; then other; rm a.tsv; else
  # The server may have the old file open a little longer.
  rm a.tsv; within 30 eval 'rm -f b.tsv; other; [ "$(stat -c %i b.tsv)" = $number ]' || unsure "the number was not used again"
fi
touch "$dir/end"
timeout 60 "$ts" resume "$dir/job"; status=$?
got="a.tsv: $(xargs <a.tsv); b.tsv: $(xargs <b.tsv)"
[ $status = 125 ] && [ -z "${CONTROL:-}" ] && [ "$(xargs <b.tsv)" = "header row-of-b" ] && holds "it halted"
[ "$status:$got" = "0:a.tsv: header row-of-a; b.tsv: header row-of-b" ] || bug "status $status, with $got"
holds "the output came back, and the other file is whole"
