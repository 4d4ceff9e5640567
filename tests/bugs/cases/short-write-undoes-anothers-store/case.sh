# Class: lost data
# Promise: docs/compatibility.md, of a mapping that is a copy: "the job halts if another process changes a page that it holds"
# Shows: the job holds 12 MiB of mapped files, and keeps making a write that is cut short in the middle of a page. Another process
#   stores once to the rest of that page. The job does not halt, and that store is undone.
# Control: the native run, which is checked first.
needs prlimit
mkdir files; way=short
trap '' XFSZ
. "$here/trials.sh"
