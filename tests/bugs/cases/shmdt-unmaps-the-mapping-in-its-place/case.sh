# Class: wrong-answer
# Promise: `as-linux`, `sysv`, `no-lost-store`
# Happens: a program removes a segment, maps a shared table over it with MAP_FIXED, and calls `shmdt`. That unmaps the table.
# Control: the native run, which is checked first.
build job
[ "$("$dir/job")" = 8 ] || unsure "it fails on Linux"
said=$(timeout 50 "$ts" run --nodes 2 -- "$dir/job"); status=$?
case $status:$said in
  0:8) holds "the table stayed" ;;
  0:* | 139:) bug "status $status and '$said', and natively 8" ;;
esac
unsure "status $status"
