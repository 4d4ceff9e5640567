# Hosts over a stand-in for ssh, each with a disk of 64 MiB. Those of full1 and full2 are full.
needs_root; needs unshare mkfs.ext4
here=$here/../disks-of-the-advised-size-hold-no-checkpoint build load
for host in a b c d full1 full2; do truncate -s 64M "$dir/$host.disk"; mkfs.ext4 -qF -m 0 -O ^has_journal -N 256 "$dir/$host.disk" || unsure "cannot make a disk"; done
cat >"$dir/ssh" <<END
#!/bin/bash
while [[ \$1 != *@* ]]; do shift; done
exec unshare -m sh -ec 'cd "$dir"; exec 8<"$ts"
  mount -t tmpfs -o mode=1777 tmpfs /var/tmp; mount -t tmpfs -o mode=1777 tmpfs /tmp
  mount -c -o loop "./\$0.disk" /var/tmp; chmod 1777 /var/tmp
  case \$0 in full*) [ -e /var/tmp/ballast ] || fallocate -l 60M /var/tmp/ballast; esac
  mkdir -p "$dir"; mount -c --bind . "$dir"; exec /proc/self/fd/8 hired-node' "\${1#*@}"
END
chmod +x "$dir/ssh"
hosts() { printf 'me@%s address=127.0.0.1 slots=1\n' "$@" >"$dir/hosts"; }
run=("$ts" run --ssh "$dir/ssh" --hostfile "$dir/hosts" --job-dir "$dir/job")
start() { rm -f "$dir/err"; "${run[@]}" "$@" 2>"$dir/err" & job=$!; }
finish() { kill -9 $job; wait $job; cat "$dir/err"; "$ts" remove "$dir/job"; }

