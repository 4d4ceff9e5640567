//! Whether the flags matter at an instruction, so that a check there must keep them.

use iced_x86::{FlowControl, Instruction, Register, RflagsBits};

/// In instructions, over all paths.
const REACH: u32 = 24;

/// Compilers keep no flag across a return or an indirect branch, and never read the auxiliary carry.
pub fn are_live(rip: u64, decode: &mut dyn FnMut(u64) -> Option<Instruction>) -> bool {
    let all = RflagsBits::OF | RflagsBits::SF | RflagsBits::ZF | RflagsBits::CF | RflagsBits::PF;
    let mut paths = vec![(rip, all)];
    for _ in 0..REACH {
        let Some((rip, flags)) = paths.pop() else { return false };
        let Some(it) = decode(rip).filter(|it| it.rflags_read() & flags == 0) else { return true };
        let (flags, next, target) =
            (flags & !always_written(&it), it.next_ip(), it.near_branch64());
        match it.flow_control() {
            _ if flags == 0 => {}
            FlowControl::Next => paths.push((next, flags)),
            FlowControl::ConditionalBranch => paths.extend([(next, flags), (target, flags)]),
            _ if it.is_jmp_short_or_near() || it.is_call_near() => paths.push((target, flags)),
            FlowControl::Return | FlowControl::IndirectBranch | FlowControl::IndirectCall => {}
            _ => return true,
        }
    }
    true
}

fn always_written(it: &Instruction) -> u32 {
    let may_count_zero = it.is_string_instruction()
        || it.op_count() > 1 && it.op_register(it.op_count() - 1) == Register::CL;
    if may_count_zero { 0 } else { it.rflags_modified() & !it.rflags_undefined() }
}
