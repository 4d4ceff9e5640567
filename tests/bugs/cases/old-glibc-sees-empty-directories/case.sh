# Class: wrong-answer
# Promise: a job gives the native answer, or no status 0.
# Shows: a program with the glibc of CentOS 7 sees every directory as empty, and the status is 0.
# Control: the native run (part of this case).
build list
mkdir reads; touch reads/{1,2,3}.fq
[ "$("$dir/list")" = 3 ] || unsure "it fails natively"
found=$("$ts" run --nodes 2 -- "$dir/list")
[ "$found" = 3 ] || bug "the program found $found of 3 files"
holds "the program found its 3 files"
