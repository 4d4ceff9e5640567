# Class: wrong-answer
# Needs: plain use
# Promise: a program gives its native answer, or the job halts.
# Happens: a node's kernel is of a version that can skip a flush of the TLB, and so lose a store. `run` accepts it, and only
#   `doctor` warns. The case only shows the nodes such a version.
# Cause: nothing but `doctor` looked at the version.
# Fix: refuse the node, unless the user says that it has the fix.
# Control: the version is one that has the fix.
# Found by: a model that read the project's records
needs_root; needs unshare
unset TESSELLATE_TRUST_KERNELS
release=6.12.96
[ -z "${CONTROL:-}" ] || release=6.12.97
echo $release >"$dir/osrelease"; echo '#1 SMP' >"$dir/version"
on_it() {
  unshare --mount sh -c 'for it in osrelease version; do mount --bind "$dir/$it" /proc/sys/kernel/$it || exit; done; exec "$@"' sh "$@"
}
on_it true || unsure "no mount"
on_it "$ts" run -n 2 --job-dir "$dir/job" -- mkdir ran 2>"$dir/err"; code=$?
cat "$dir/err"
if [ -n "${CONTROL:-}" ]; then
  [ $code = 0 ] || bug "a sound kernel gave status $code"
  holds "it ran"
fi
[ $code = 125 ] && [ ! -e ran ] && grep -q TESSELLATE_TRUST_KERNELS "$dir/err" || bug "status $code on Linux $release"
on_it env TESSELLATE_TRUST_KERNELS=1 "$ts" run -n 2 --job-dir "$dir/job" -- mkdir ran && [ -d ran ] || bug "the user's word was not taken"
holds "it was refused until the user vouched for it"
