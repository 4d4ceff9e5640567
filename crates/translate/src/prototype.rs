//! For comparing a code cache with patching in place. Both check the same seventh of all accesses.

use std::sync::atomic::AtomicBool;

use iced_x86::{FlowControl, Instruction, InstructionInfoFactory, Register};
use rustc_hash::FxHashSet;

use crate::Layout;
use crate::assembler::{Assembler, JUMP};
use crate::form::{Form, decoder};
use crate::instruction::Translation;

pub static CACHE_CHECKS_SAMPLE: AtomicBool = AtomicBool::new(false);

/// It depends only on the offset in the page, so it is the same wherever the program is loaded.
pub(crate) fn is_sampled(instruction: &Instruction, info: &mut InstructionInfoFactory) -> bool {
    ((instruction.ip() % 4096).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40).is_multiple_of(7)
        && instruction.memory_base() != Register::RSP
        && matches!(Form::of(instruction, info), Form::Operand { .. })
}

#[derive(Debug, Default)]
pub struct Census {
    pub long_enough: u32,
    pub with_neighbours: u32,
    pub impossible: u32,
}

/// Puts a jump at each sampled instruction of `text`, and returns the trampolines.
///
/// A short instruction takes its successors along, unless a direct branch leads to one. It cannot
/// know where indirect branches lead, and is not safe while threads run.
pub fn patch(text: &mut [u8], start: u64, layout: Layout) -> (Vec<u8>, Census) {
    let original = text.to_vec();
    let all: Vec<Instruction> = decoder(&original, start).into_iter().collect();
    let targets: FxHashSet<u64> = all.iter().map(Instruction::near_branch_target).collect();
    let (mut a, info) = (Assembler::new(layout, 0), &mut InstructionInfoFactory::new());
    let (mut census, mut next) = (Census::default(), 0);
    while next < all.len() {
        let first = next;
        next += 1;
        if !is_sampled(&all[first], info) {
            continue;
        }
        let site = all[first].ip();
        let last = (first..all.len()).find(|&nth| all[nth].next_ip() - site >= 5).unwrap_or(first);
        let can_move = |it: &Instruction| {
            let flow = it.flow_control();
            !targets.contains(&it.ip())
                && matches!(flow, FlowControl::Next | FlowControl::ConditionalBranch)
        };
        if !all[first + 1..=last].iter().all(can_move) {
            census.impossible += 1;
            continue;
        }
        *if last == first { &mut census.long_enough } else { &mut census.with_neighbours } += 1;
        let distance = (layout.code + u64::from(a.offset())).wrapping_sub(site + 5) as u32;
        for &instruction in &all[first..=last] {
            let bytes = &original[(instruction.ip() - start) as usize..][..instruction.len()];
            let is_checked = is_sampled(&instruction, info);
            Translation { a: &mut a, info, instruction, bytes, is_checked }.emit();
        }
        a.link(&[JUMP], all[last].next_ip());
        let jump = &mut text[(site - start) as usize..(all[last].next_ip() - start) as usize];
        jump.fill(0xcc);
        jump[0] = JUMP;
        jump[1..5].copy_from_slice(&distance.to_le_bytes());
        next = last + 1;
    }
    for link in std::mem::take(&mut a.links) {
        let distance = link.target.wrapping_sub(layout.code + u64::from(link.offset) + 4) as u32;
        a.bytes[link.offset as usize..][..4].copy_from_slice(&distance.to_le_bytes());
    }
    (a.bytes, census)
}
