# in_vm KERNEL SCRIPT FILE...: boots a kernel image in QEMU, with no disk and no network, and runs the script there.
# The files are in /bin, with the libraries that they need. The console goes to standard output.
# On a busy host the kernel would find its timer too slow, and panic, were it not for `no_timer_check`.
in_vm() {
  local root=$dir/root file
  mkdir -p "$root"/{bin,dev,proc,sys,tmp}
  cp "$(command -v busybox)" "${@:3}" "$root/bin/"
  for file in $(ldd "$root"/bin/* 2>/dev/null | grep -o '/lib[^ :]*' | sort -u); do cp --parents -L "$file" "$root"; done
  cp "$2" "$root/script"
  cat >"$root/init" <<'END'
#!/bin/busybox sh
/bin/busybox --install /bin
mount -t proc proc /proc; mount -t sysfs sys /sys; mount -t devtmpfs dev /dev; mount -t tmpfs tmp /tmp
mount -t cgroup2 cgroups /sys/fs/cgroup
ip link set lo up
export PATH=/bin HOME=/tmp
echo "kernel: $(uname -r)"
sh /script </dev/null 2>&1 | cat
reboot -f
END
  chmod +x "$root/init"
  (cd "$root" && find . | busybox cpio -o -H newc 2>/dev/null) >"$dir/initrd"
  timeout -s KILL "${VM_SECONDS:-240}" qemu-system-x86_64 -accel tcg -cpu max -smp 2 -m 1500M -nic none -display none -serial stdio -no-reboot \
    -kernel "$1" -initrd "$dir/initrd" -append 'console=ttyS0 loglevel=1 panic=-1 tsc=reliable clocksource=tsc mitigations=off no_timer_check' ${VM_MORE:-} </dev/null | sed -u 's/\r$//'
}

# judge WHEN: the verdict on the `result:` lines in $dir/console.
judge() {
  local results right
  results=$(sed -n 's/^result: //p' "$dir/console" | paste -sd ';' | sed 's/;/; /g')
  right=$(grep -cE '^result: .*(status 0, 4096 of 4096|refused)$' "$dir/console")
  grep '^result: .*status' "$dir/console" | grep -qv 'status 0, 4096 of 4096$' && bug "stores are lost $1: $results"
  [ "$right" = 2 ] && holds "$results"
  unsure "${results:-the virtual machine gave no result}"
}
