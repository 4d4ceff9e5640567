# Class: lost job
# Promise: docs/adopting.md: "If it does not work, the program goes on"
# Shows: as in `failed-adoption-tells-a-late-reset-wrongly`, a reset comes just after the thread's `poll`. The program is ended with 125.
# Control: the same with no adoption.
here=$here/../failed-adoption-tells-a-late-reset-wrongly
# shellcheck source=/dev/null
. "$here/compare.sh"
compare late 127.0.0.1 0 no thread
[ "$halted" = no ] || bug "the program was ended"
holds "the program went on"
