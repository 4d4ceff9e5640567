//! Running on to the next access, which saves a trap if it is to the same page.

use tessellate_types::Registers;

use crate::Step;

const MOST_INSTRUCTIONS: usize = 6;

/// The first instruction from here that accesses memory, and the registers when it is reached.
/// `code` is what lies at `registers.rip`. It goes only a little way, and never beyond that.
pub fn next_access(code: &[u8], mut registers: Registers) -> Option<(Step, Registers)> {
    let start = registers.rip;
    for _ in 0..MOST_INSTRUCTIONS {
        let offset = registers.rip.checked_sub(start)?;
        let step = Step::decode(code.get(offset as usize..)?, &registers)?;
        if step.access.is_some() {
            return Some((step, registers));
        }
        step.finish(&mut registers, 0);
    }
    None
}
