# Class: broken promise
# Promise: as in `unmapped-addresses-leak`: `munmap` gives everything back
# Shows: a program maps a page at a random hint, uses it and unmaps it. Before Linux 6.14 the worker keeps a page table each time.
#   A newer kernel is made to act like an old one: it frees a table only if one call drops all that the table covers.
# Cause: there only `munmap` and `mmap` free a table, and the window is one mapping that must stay registered with userfaultfd.
# Not tried, with no such kernel to test it on: map the block anew, then register it and advise it again. A fault in between, or a failure
#   that leaves a hole in the window, would read zeroes, which is worse than the leak.
# Seen: every time. Control: `unmapped-addresses-leak`.
build halves -shared -fPIC; here=$here/../unmapped-addresses-leak build wander
ldd "$ts" | grep -q libc.so || unsure "needs a dynamically linked binary"
LD_PRELOAD=$dir/halves "$ts" run --nodes 1 --stats "$dir/stats" -- "$dir/wander" 60000 || unsure "the run failed"
mib=$(python3 -c "import json; print(json.load(open('$dir/stats'))['peak_page_table_bytes'] >> 20)")
[ "$mib" -lt 80 ] || bug "with one page mapped at a time, the worker's page tables took $mib MiB"
holds "they took $mib MiB"
