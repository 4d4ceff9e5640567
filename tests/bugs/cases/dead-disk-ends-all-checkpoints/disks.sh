# A job in which one node has a disk of its own, which can die or stick.
needs_root; needs mkfs.ext4 unshare fsfreeze python3
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$here/../dead-disk-ends-all-checkpoints build stir
stir=$dir/stir

# machines standing|store|mirrors COUNT ODD: sets ${where[@]}, and $disk to the store or mirror of node ODD.
machines() {
  if [ "$1" = standing ]; then
    disk=$dir/s$3
  else
    mkdir "$dir/var" && mount --bind "$dir/var" /var/tmp || unsure "cannot mount a directory"
    disk=/var/tmp/tessellate-0-me@n$3
  fi
  mkdir "$disk"
  # A mirror with much less room than the others would not be used.
  truncate -s "$(df --output=avail "$dir" | tail -n 1 | xargs)K" "$dir/disk" && mkfs.ext4 -q -N 1000 -J size=8 "$dir/disk" &&
    mount -o loop,noinit_itable "$dir/disk" "$disk" && chmod 700 "$disk" || unsure "cannot mount a loop device"
  trap 'fsfreeze -u "$disk" 2>/dev/null' EXIT
  if [ "$1" = standing ]; then
    start_daemons "$2"
    where=(--hosts "$hosts" --key "$dir/key")
  else
    printf '#!/bin/sh\nwhile [ "${1#*@}" = "$1" ]; do shift; done\nshift; exec sh -c "$*"\n' >"$dir/ssh"
    chmod +x "$dir/ssh"
    for ((n = 0; n < $2; n++)); do echo "me@n$n address=127.0.0.1 slots=1 machine=m$n"; done >"$dir/hosts"
    where=(--ssh "$dir/ssh" --hostfile "$dir/hosts")
    [ "$1" = mirrors ] || where+=(--store /var/tmp)
  fi
}

# From now on everything on it gives EIO. The request is EXT4_IOC_SHUTDOWN.
kill_disk() {
  python3 -c 'import fcntl, os, sys; fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587d, bytes([2, 0, 0, 0]))' "$disk" || unsure "cannot shut the disk down"
}

# launch WORD...: runs a launcher as $job, and waits for the program's next steps.
launch() {
  : >"$dir/err"
  "$ts" "$@" >>"$dir/out" 2> >(cat >>"$dir/err") & job=$!
  goes_on
}
start() { launch run "${where[@]}" --job-dir "$dir/job" --checkpoint-every 1000h --placement spread -- "$stir" "$dir/gate" "${1:-16}" || unsure "the program did not start"; }
steps() { grep -c '^step' "$dir/err"; }
goes_on() { local before; before=$(steps); within 40 eval '[ "$(steps)" -gt $((before + 5)) ] || gone $job' && ! gone $job; }
has_recovered() { [ "$(status "s['state'], s['recoveries'], len(s['nodes'])")" = "running $1 $2" ]; }
fails() { grep -v '^step' "$dir/err"; bug "$@"; }
finish() { touch "$dir/gate"; ends 30 $job && [ $status = 0 ] && [ "$(cat "$dir/out")" = right ] || fails "it did not end with the right answer"; }
