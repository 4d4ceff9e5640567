# Class: wrong-answer
# Needs: plain use
# Promise: a program gives its native answer, or the job halts.
# Happens: Linux 5.15.179 to 5.15.221 can lose a store, and is accepted. Ubuntu calls every build of it 5.15.0. A mended 6.1 is refused.
#   The case only shows the nodes such versions.
# Found by: a model that checked what the code assumes of other software
needs_root; needs unshare
unset TESSELLATE_TRUST_KERNELS
# expect STATUS RELEASE BUILD [SIGNATURE]
expect() {
  echo "$2" >"$dir/osrelease"; echo "$3" >"$dir/version"
  rm -f "$dir/signature"; [ -z "${4:-}" ] || echo "$4" >"$dir/signature"
  # A file cannot be added to /proc, so the job gets a /proc of links. Strays are ended with the namespace.
  unshare --mount --pid --fork --mount-proc --kill-child bash -c '
    for it in osrelease version; do mount --bind "$dir/$it" /proc/sys/kernel/$it || exit 77; done
    if [ -e "$dir/signature" ]; then
      mkdir -p "$dir/proc" && mount --rbind /proc "$dir/proc" && mount -t tmpfs links /proc || exit 77
      ln -s "$dir"/proc/[a-z]* /proc/ && rm -f /proc/version_signature && cp "$dir/signature" /proc/version_signature || exit 77
      seq -f "$dir/proc/%g" 300 | xargs ln -s -t /proc
    fi
    "$ts" run -n 2 -- true; exit' 2>"$dir/err"
  local code=$?
  cat "$dir/err"
  [ $code != 77 ] || unsure "no mount"
  [ $code = "$1" ] || bug "status $code on Linux $2, $3 ${4:-}"
  [ $code = 0 ] || grep -q TESSELLATE_TRUST_KERNELS "$dir/err" || unsure "it was refused for another reason"
}
expect 125 5.15.200 '#1 SMP'
expect 0 5.15.222 '#1 SMP'
expect 125 5.15.0-140-generic '#150-Ubuntu SMP'
expect 125 5.15.0-140-generic '#150-Ubuntu SMP' 'Ubuntu 5.15.0-140.150-generic 5.15.179'
expect 0 5.15.0-130-generic '#140-Ubuntu SMP' 'Ubuntu 5.15.0-130.140-generic 5.15.168'
expect 125 6.1.0-50-amd64 '#1 SMP PREEMPT_DYNAMIC Debian 6.1.176-1'
expect 0 6.1.0-52-amd64 '#1 SMP PREEMPT_DYNAMIC Debian 6.1.180-1'
holds "only those that may lose a store were refused"
