# failing_layer: makes `run/disk` an overlayfs whose writes go to a failing disk, with an empty file `out`, and enters `run`.
. "$lib/common/failing-disk.sh"
failing_layer() {
  failing_disk
  mkdir -p lower disk/{upper,work} run/disk && mount -t overlay -o lowerdir=lower,upperdir=disk/upper,workdir=disk/work layer run/disk || unsure "no overlayfs"
  cd run; touch disk/out; sync -f disk
}
