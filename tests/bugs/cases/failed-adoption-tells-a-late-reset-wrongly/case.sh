# Class: wrong answer
# Promise: docs/adopting.md: "If it does not work, the program goes on"
# Shows: as in `failed-adoption-hides-a-count-at-a-late-reset`, a reset comes just after the thread's `poll`. The write must give its count,
#   and no SIGPIPE. A duplicate must then read the unread reply, and be told of the reset exactly once. Or else the program must halt.
#   It may not halt at an earlier reset, or at its own `shutdown`.
# Control: each with no adoption.
# Limit: 240
# shellcheck source=/dev/null
. "$here/compare.sh"
compare late 127.0.0.1 30000 no
compare late 127.0.0.1 0 no thread
compare late 127.0.0.1 100 yes
compare late unix 0 no
if grep -q '^0*1 ' /proc/net/if_inet6; then
  compare late ::1 100 no
  compare late ::ffff:127.0.0.1 100 no
fi
compare early 127.0.0.1 100 no thread
compare early 127.0.0.1 100 yes
compare early unix 0 no
compare never 127.0.0.1 0 no shuts
holds "it found all as with no adoption, or halted at a late reset"
