# `make-j-never-goes-on`

**Found by** a model that tested the clients and wrote none of them.

**Showed.** `make -j2` of GNU make 4.4 is stopped and given again. The run is refused every time: "has another $MAKEFLAGS, $MFLAGS". Debian 12 has make 4.3. conda-forge's `make` is 4.4.1.

**Cause.** From 4.4 those hold `--jobserver-auth=fifo:/tmp/GMfifoPID`. crates/launcher/src/parameters/mod.rs, `differences`, compares them whole. The message confirms it.

**Fix.** Variables are compared without that pipe's name, also where `--binary` tells runs apart.

**Cost.** None.

**Test.** `tests/bugs/cases/make-j-never-goes-on`.
