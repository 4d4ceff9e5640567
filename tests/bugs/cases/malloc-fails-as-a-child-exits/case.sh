# Class: wrong answer
# Promise: docs/relinking.md: our allocator takes the place of glibc's, and a program that keeps to its interface cannot tell.
# Shows: a forked child frees a block and ends by `pthread_exit`. A handler of its exit then calls `malloc`, which returns null.
# Seen: 1 of 1 with the first fix of exiting-threads-leak-heaps. It holds at 13fc655. Control: natively.
build late
"$dir/late" || unsure "it fails natively"
"$ts" run --nodes 1 -- "$dir/late" || bug "\`malloc\` failed in the child"
holds "the child had its block"
