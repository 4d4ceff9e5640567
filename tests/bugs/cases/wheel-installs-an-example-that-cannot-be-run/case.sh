# Class: broken-promise
# Needs: plain use
# Promise: docs/nightly.md: copy the example's four files, and run `./submit`.
# Happens: The wheel gives every file under `share` the mode 644, so that is refused.
needs python3
docs=prefix/share/doc/tessellate
mkdir -p prefix/bin $docs; : >prefix/bin/tessellate
cp -r "$lib/../../README.md" "$lib/../../examples" $docs
"$lib/../../packaging/make-wheel" prefix 1.0 linux_x86_64 . || unsure "no wheel"
modes=$(python3 -c 'import glob, zipfile
all = zipfile.ZipFile(*glob.glob("*.whl")).infolist()
print(*(f"{it.external_attr >> 16 & 0o777:o}" for it in all if it.filename.endswith(("/steps.mk", "/submit"))))')
[ "$modes" = "644 755" ] || bug "steps.mk and submit have the modes $modes"
holds "only the script can be run"
