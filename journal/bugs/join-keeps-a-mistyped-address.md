# `join-keeps-a-mistyped-address`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** `tessellate join DIR "HOST address=WRONG"` is refused, rightly: "name an address that it has". The user does so. That is refused too, for the first address, and so is a plain `join DIR HOST`. That host can never join under this launcher.

**Cause.** crates/launcher/src/pool/hired.rs:129 returns any host of that name that it has been told of, and drops the new line's settings. Read, and confirmed by the message.

**Fix.** A host that has failed to join takes the settings of the next `join`.

**Cost.** None.

**Test.** `tests/bugs/cases/join-keeps-a-mistyped-address`.
