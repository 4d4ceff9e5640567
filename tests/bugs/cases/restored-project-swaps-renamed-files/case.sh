# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `old-directory`: a copy "made by cp, rsync, tar" goes on with --trust-copy if the job's files have not changed since. `files`: what the job renamed returns.
# Happens: after its checkpoint a job renames four older files of one length and time, and its launcher is killed. The project, with the job's directory, is packed
#   with exact times, removed, and unpacked at the same path. ext4 deals the same inode numbers out in another order. `resume --trust-copy` moves each file back
#   to the name of the one that had its number. The job ends with 0 and no warning, and the samples have each other's bytes.
# Cause: hostfs's `are_of` takes a number and a time of modification for proof, though the times of birth differ. Where there are none, as on NFS, it takes the
#   number alone. `by_identity` (rollback/src/restore/survey.rs:124) then seeks that number among all of the plan's names. Read, and the control confirms it.
# Fix: in a copy, and wherever births differ, go by the names that the log gives each move, or by the kept copy's bytes. Halt if neither tells.
#   `find_new_files`, directories and file systems whose numbers do not outlast a mount may have the same mistake.
# Control: the four files have different times.
# Repeats: 6 of 6 runs; the control 0 of 6
needs_root; needs mkfs.ext4 unshare tar
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build steps
mkdir disk; truncate -s 512M "$dir/image"
mkfs.ext4 -q -N 1000 -J size=4 "$dir/image" && mount -o loop,noinit_itable "$dir/image" disk && cd disk || unsure "cannot mount a loop device"
mkdir project; names=(a b c d) moves=()
for it in "${names[@]}"; do
  echo "sample $it" >project/$it; moves+=("mv $it $it.done")
  [ -n "${CONTROL:-}" ] && time=$((1000000000 + ${#moves[@]})) || time=1000000000
  touch -d @$time project/$it # As when they come from one archive.
done
env -C project "$ts" run -n2 --job-dir job --checkpoint-every 1000h -- "$dir/steps" "say one" "await $dir/go" "${moves[@]}" "say two" "await $dir/end" >/dev/null 2> >(cat >"$dir/err") & job=$!
within 30 grep -qx one "$dir/err" && "$ts" checkpoint project/job || unsure "no checkpoint: $(cat "$dir/err")"
touch "$dir/go"
within 30 grep -qx two "$dir/err" || unsure "the program did not go on"
kill -9 $job; wait $job
numbers() { stat -c %i project/?.done; }
before=$(numbers)
tar cf "$dir/backup" --format=posix --no-recursion project project/{d,c,b,a}.done --recursion project/job && rm -r project && sync -f . && tar xf "$dir/backup" || unsure "cannot restore it"
paste <(echo "$before") <(numbers) | awk '{ old[$1]; if ($1 != $2) new[$2] } END { for (it in new) if (it in old) exit; exit 1 }' || unsure "no file has got another's number"
touch "$dir/end"
timeout 60 "$ts" resume project/job --trust-copy; status=$?
[ $status != 125 ] || [ -n "${CONTROL:-}" ] || holds "it halted"
got=$(cat project/?.done | cut -c8 | xargs)
[ "$status:$got" = "0:a b c d" ] || bug "status $status, and the files a to d have the bytes of $got"
holds "each file has its own bytes"
