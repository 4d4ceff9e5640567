# `wheel-installs-an-example-that-cannot-be-run`

**Found by** a model that ran the nightly example from an installed wheel.

**Showed.** The example's `submit` could not be executed.

**Cause.** `packaging/make-wheel` gave the mode 644 to all but the binary.

**Fix.** A file that can be executed stays so.

**Test.** `tests/bugs/cases/wheel-installs-an-example-that-cannot-be-run`.
