# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `same-command`: with no checkpoint, the files are undone and it starts afresh, also after a killed launcher. `no-data-loss`.
# Happens: a program reads `data` and writes it anew. Before the first checkpoint a disk drops out, as at a lost path to a SAN, and the launcher ends.
#   The disk is mounted again, with no reboot, and lacks what was not synced. The same command says "starts afresh", with no warning. It takes the job's
#   own half-written file for a new input, discards the copy of the real one, and gives status 0. That is so if the disk has the job's directory, and if it has `data`.
# Cause: rollback/src/restore/others.rs:363. The unsynced notes `left-*` and `front-*` are believed under one boot id, and log/notes.rs:65 ignores a failed
#   write of one. A file that differs from its note is another's, so an emptied one `IsGivenUp`. Read, and both disks confirm it.
# Fix: believe a note only if neither file system has been mounted anew or lost a write since. Halt in doubt, and never discard the only copy of what
#   the job first found. With a checkpoint, the same mistake halts with "both the job and another process have changed it".
# Control: no disk drops out. The launcher is still killed.
# Repeats: 6 of 6 runs; the control 0 of 6
needs_root; needs mkfs.ext4 unshare python3
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build double
wrong=
for what in ${DISK:-work}; do
  at=$dir/$what-fails; disk=$at/$what
  mkdir -p "$at"/{job,work,gates}; truncate -s 512M "$at/image"
  # Nothing is written back by itself meanwhile.
  attach() { mount -o loop,noinit_itable,commit=600 "$at/image" "$disk" && chmod 700 "$disk"; }
  mkfs.ext4 -q -N 1000 -J size=4 "$at/image" && attach || unsure "cannot mount a loop device"
  printf '%s\n' 1 2 3 4 >"$at/work/data"
  command=(env -C "$at/work" "$ts" run -n2 --job-dir "$at/job/job" --checkpoint-every 1000h -- "$dir/double" "$at/gates")
  drop_out() {
    [ -n "${CONTROL:-}" ] || python3 -c 'import fcntl, os, sys; fcntl.ioctl(os.open(sys.argv[1], 0), 0x8004587d, b"\2\0\0\0")' "$disk" ||
      unsure "cannot shut the file system down"
  }
  "${command[@]}" >/dev/null 2> >(cat >"$at/err") & job=$!
  within 30 grep -qx 'wrote 1' "$at/err" || unsure "the program did not start: $(cat "$at/err")"
  sync -f "$disk" # As the kernel does every 30 s.
  [ $what = work ] || drop_out
  touch "$at/gates/1"
  within 30 eval 'grep -qx "wrote 2" "$at/err" || gone $job' || unsure "the program did not go on"
  [ $what = job ] || drop_out
  kill -9 $job 2>/dev/null; wait $job; cat "$at/err"
  within 30 umount "$disk" && attach || unsure "cannot mount it again"
  touch "$at"/gates/{2,3,4}
  timeout 60 "${command[@]}" >/dev/null; status=$?
  got=$(xargs <"$at/work/data")
  [ $status = 125 ] && [ -z "${CONTROL:-}" ] || [ "$status:$got" = "0:2 4 6 8" ] || wrong+="after the $what disk: status $status, '$got'; "
done
[ -z "$wrong" ] || bug "for '2 4 6 8', $wrong"
holds "each number was doubled once, or the command was refused"
