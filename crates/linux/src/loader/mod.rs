//! Loads a program into an empty address space.

use tessellate_types::Registers;

use crate::calls::Caller;
use crate::{Errno, Machine};

pub fn load(
    machine: &mut dyn Machine,
    _caller: Caller,
    _path: &[u8],
    _args: &[Vec<u8>],
    _env: &[Vec<u8>],
) -> Result<Registers, Errno> {
    machine.halt("the loader is not written yet")
}
