# An overwritten library was mixed if it was mapped twice

**Showed.** As [before](overwritten-library-is-half-old.md), if the program mapped the file again after the change, or had it mapped shared.

**Cause.** A new mapping forgot what had been read, and shared mappings were not checked.

**Fix.** Nothing is forgotten until a sweep has found no mapping of the file. A mapping of a rewritten file asks for that sweep first, so a library may still be
rebuilt between `dlclose` and `dlopen`. An adopted program counts as having read all of its libraries.
