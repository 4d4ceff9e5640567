# A conda recipe, for `rattler-build build --recipe ./recipe.yaml`. It repacks the tarball beside it.
package:
  name: tessellate
  version: "@VERSION@"

source:
  path: tessellate-@VERSION@.tar.gz
  sha256: "@SHA256@"

build:
  number: 0
  skip: not (linux and x86_64)
  script: cp -r bin share "$PREFIX"
  dynamic_linking:
    binary_relocation: false

tests:
  - script: tessellate --version

about:
  summary: Run one multithreaded program across many machines
  license: MIT
  license_file: share/doc/tessellate/copyright
