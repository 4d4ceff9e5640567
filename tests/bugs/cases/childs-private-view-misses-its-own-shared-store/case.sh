# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`, `copied-mapping`: private mappings follow their files, in forked children too, and a shared one of the same bytes is direct.
# Happens: The program maps a file of 1 MiB privately, and forks. The child maps it shared, stores 1, and loads that byte through the private
#   mapping. Natively it gets 1. Here it gets 0, with status 0 and no warning. This is what is left of `private-mapping-misses-unsaved-stores`.
# Cause: Not found. The store stays in a copy, so it seems that `expect_private_view`, crates/linux/src/memory/shared_files.rs:233, does not
#   lead to a direct file for a separate child's `mmap`. Only read; the control fits.
# Fix: Make the file direct before a separate child's `mmap` returns too.
# Control: That it is the child which makes the shared mapping: it inherits it.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3. The build before these fixes is wrong too.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 40 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}) || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
