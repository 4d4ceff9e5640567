//! The thin unsafe layer: traps, userfaultfd and CPU state.
