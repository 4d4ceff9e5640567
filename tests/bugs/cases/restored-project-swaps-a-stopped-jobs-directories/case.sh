# Class: wrong-answer
# Needs: plain use
# Promise: `resume`, `files`: names return to the checkpoint. `changed-input`: a new inode alone is accepted.
# Happens: on a network file system a job renames four older directories, and is stopped with a checkpoint, so there is nothing to undo. Its working directory is
#   archived, removed, and later unpacked at the same path. The server deals the same inode numbers out in another order. A plain `resume` then moves each
#   directory to the name of the one that had its number, and ends with 0 and no warning. The samples have each other's files.
#   So it goes with directories that the job made. If a child wrote in those, the job halts, but only after it has swapped them.
# Cause: `find_directories` (rollback/src/restore/directories.rs:168) seeks each directory by `are_of`, which takes the number alone where there is no time of birth.
#   It does so even if the log shows no move since the cut. Read, and the control confirms it.
# Fix: move a directory back only if the log says that the job has moved it since the cut. `restored-project-swaps-renamed-files` has the same mistake for files.
# Control: the old tree is moved aside and not removed, so every number is new.
# Repeats: 6 of 6 runs; the control 0 of 6
if [ $$ != 1 ]; then
  needs_root; needs unshare pkg-config mkfs.ext4 tar; [ -c /dev/fuse ] && pkg-config fuse3 || unsure "needs FUSE and libfuse3-dev"
  exec unshare --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
read -ra flags < <(pkg-config --cflags --libs fuse3)
build steps; build netfs -DTRAITS=WRITE_THROUGH "${flags[@]}"
mkdir "$dir"/{server,net}; truncate -s 64M "$dir/image"
mkfs.ext4 -q -N 1000 "$dir/image" && mount -o loop,noinit_itable "$dir/image" "$dir/server" || unsure "cannot mount a loop device"
"$dir/netfs" "$dir/server" "$dir/net" &
within 10 mountpoint "$dir/net" && cd "$dir/net" || unsure "cannot mount"
mkdir project; steps=()
for it in a b c d; do mkdir project/$it.new; echo "sample $it" >project/$it.new/reads; steps+=("mv $it.new $it"); done
env -C project "$ts" run -n2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/steps" "${steps[@]}" "say one" "await $dir/end" >/dev/null 2> >(cat >"$dir/err") & job=$!
within 30 grep -qx one "$dir/err" && checkpoint || unsure "no checkpoint: $(cat "$dir/err")"
kill $job; ends 60 $job && [ $status = 143 ] || unsure "it did not stop: $(cat "$dir/err")"
numbers() { stat -c %i project/?; }
before=$(numbers)
tar cf "$dir/backup" --format=posix --no-recursion project --recursion project/{d,c,b,a} || unsure "cannot pack it"
if [ -n "${CONTROL:-}" ]; then mv project old; else rm -r project; fi
sync -f "$dir/server" && tar xf "$dir/backup" --no-same-owner || unsure "cannot unpack it"
[ -n "${CONTROL:-}" ] || paste <(echo "$before") <(numbers) | awk '{ old[$1]; if ($1 != $2) new[$2] } END { for (it in new) if (it in old) exit; exit 1 }' ||
  unsure "no directory has got another's number"
touch "$dir/end"
timeout 60 "$ts" resume "$dir/job"; status=$?
[ $status != 125 ] || [ -n "${CONTROL:-}" ] || holds "it halted"
got=$(for it in a b c d; do cut -c8 project/$it/reads 2>/dev/null || echo none; done | xargs)
[ "$status:$got" = "0:a b c d" ] || bug "status $status, and the directories a to d have the files of $got"
holds "each directory has its own files"
