# Class: lost-job
# Needs: plain use
# Promise: `sysv`, `as-linux`
# Happens: A program detaches a segment by `munmap`, attaches it again and marks it for removal. When any forked child ends, the memory is unmapped: SIGSEGV.
# Cause: The span stayed in the list of abandoned ones, and a removed segment no longer kept it.
# Control: a plain `shmdt`.
build job
ways="unmapped detached covered"; [ -z "${CONTROL:-}" ] || ways=detached
for way in $ways; do
  [ "$("$dir/job" "$way")" = table ] || unsure "it fails on Linux"
  found=$(timeout 60 "$ts" run --nodes 2 -- "$dir/job" "$way")
  case $?:$found in 0:table) ;; 0:* | 139:) bug "$way: the memory reads '$found'" ;; *) unsure "$way: '$found'" ;; esac
done
holds "the memory stayed"
