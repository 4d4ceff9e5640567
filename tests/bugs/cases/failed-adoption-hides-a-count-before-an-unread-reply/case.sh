# Class: wrong answer
# Promise: docs/adopting.md: "If it does not work, the program goes on"
# Shows: as in `failed-adoption-tells-a-late-reset-wrongly`, but the reply is unread in a program with a second thread, or is large.
#   The write gave the error in place of its count.
# Control: each with no adoption.
here=$here/../failed-adoption-tells-a-late-reset-wrongly
# shellcheck source=/dev/null
. "$here/compare.sh"
compare late 127.0.0.1 100 no thread
compare late 127.0.0.1 60000 no
holds "it found all as with no adoption, or halted"
