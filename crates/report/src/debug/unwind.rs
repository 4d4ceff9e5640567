//! Follows a stack outwards by the `.eh_frame` tables, which even a stripped binary keeps.

use std::collections::HashMap;
use std::fs::File;
use std::path::{Path, PathBuf};

use elf::ElfStream;
use elf::abi::PT_LOAD;
use elf::segment::ProgramHeader;
use gimli::{
    BaseAddresses, CfaRule, CieOrFde, EhFrame, EhFrameOffset, Encoding, EndianSlice,
    EvaluationResult, LittleEndian, Location, Register, RegisterRule, UnwindContext,
    UnwindExpression, UnwindSection, Value,
};
use tessellate_types::{Addr, Registers};
use tessellate_wire::inspection::{Bytes, Portrait};

use super::Map;

const MOST_FRAMES: usize = 64;
/// DWARF's numbers.
const RBP: usize = 6;
const RSP: usize = 7;
const RIP: usize = 16;

type Values = [u64; RIP + 1];
type Section<'a> = EhFrame<EndianSlice<'a, LittleEndian>>;

pub struct Frame {
    /// In the instruction that runs, or in the call that has yet to return.
    pub pc: u64,
    /// Where its function begins, if that is known, and else `pc`.
    pub function: u64,
}

pub struct Unwinder<'a> {
    map: &'a Map,
    tables: HashMap<&'a PathBuf, Option<Table>>,
}

struct Table {
    segments: Vec<ProgramHeader>,
    bytes: Vec<u8>,
    bases: BaseAddresses,
    /// Each function's first address and its entry, in order.
    entries: Vec<(u64, usize)>,
}

struct Step {
    function: u64,
    caller: Option<Values>,
    /// The caller was interrupted, and made no call.
    is_signal: bool,
}

impl<'a> Unwinder<'a> {
    pub fn new(map: &'a Map) -> Unwinder<'a> {
        Unwinder { map, tables: HashMap::new() }
    }

    /// There is always one.
    pub fn frames(&mut self, Portrait { registers, stack, .. }: &Portrait) -> Vec<Frame> {
        let Registers { rax, rdx, rcx, rbx, rsi, rdi, rbp, rsp, rip, .. } = *registers;
        let Registers { r8, r9, r10, r11, r12, r13, r14, r15, .. } = *registers;
        let mut values =
            [rax, rdx, rcx, rbx, rsi, rdi, rbp, rsp, r8, r9, r10, r11, r12, r13, r14, r15, rip];
        let (mut frames, mut pc) = (Vec::new(), rip);
        while frames.len() < MOST_FRAMES {
            let step = self.step(pc, &values, stack).unwrap_or_else(|| {
                let caller = self.guess(&values, stack, frames.is_empty());
                Step { function: pc, caller, is_signal: false }
            });
            frames.push(Frame { pc, function: step.function });
            let Some(caller) = step.caller.filter(|it| it[RIP] != 0) else { break };
            (values, pc) = (caller, caller[RIP] - u64::from(!step.is_signal));
        }
        frames
    }

    fn step(&mut self, pc: u64, values: &Values, stack: &Bytes) -> Option<Step> {
        let (path, offset) = self.map.code_at(Addr(pc))?;
        let table = self.tables.entry(path).or_insert_with(|| Table::read(path)).as_ref()?;
        let holds = |it: &&ProgramHeader| offset.wrapping_sub(it.p_offset) < it.p_filesz;
        let segment = table.segments.iter().find(holds)?;
        let address = segment.p_vaddr.wrapping_add(offset - segment.p_offset);
        let before = table.entries.partition_point(|it| it.0 <= address);
        let &(start, at) = table.entries[..before].last()?;
        let (section, bases) = (EhFrame::new(&table.bytes, LittleEndian), &table.bases);
        let entry =
            section.fde_from_offset(bases, EhFrameOffset(at), EhFrame::cie_from_offset).ok()?;
        let mut context = UnwindContext::new();
        let row = entry.unwind_info_for_address(&section, bases, &mut context, address).ok()?;
        let evaluate =
            |it, first| evaluate(it, first, (&section, entry.cie().encoding()), values, stack);
        let caller = || {
            let frame = match *row.cfa() {
                CfaRule::RegisterAndOffset { register, offset } => {
                    value_of(register, values)?.wrapping_add_signed(offset)
                }
                CfaRule::Expression(expression) => evaluate(expression, None)?,
            };
            let mut caller = *values;
            (caller[RSP], caller[RIP]) = (frame, 0);
            for (register, rule) in row.registers() {
                let value = match *rule {
                    RegisterRule::Offset(offset) => word(stack, frame.wrapping_add_signed(offset)),
                    RegisterRule::Expression(it) => word(stack, evaluate(it, Some(frame))?),
                    RegisterRule::Register(other) => value_of(other, values),
                    _ => None,
                };
                caller
                    .get_mut(usize::from(register.0))
                    .zip(value)
                    .into_iter()
                    .for_each(|it| *it.0 = it.1);
            }
            Some(caller)
        };
        let function = pc.wrapping_sub(address - start);
        Some(Step { function, caller: caller(), is_signal: entry.is_signal_trampoline() })
    }

    /// For code with no table: the target of a wild call, or else a function with a frame pointer.
    fn guess(&self, values: &Values, stack: &Bytes, is_innermost: bool) -> Option<Values> {
        let returning_by = |slot: u64, rbp| {
            let mut caller = *values;
            (caller[RIP], caller[RSP], caller[RBP]) = (word(stack, slot)?, slot + 8, rbp);
            self.map.code_at(Addr(caller[RIP])).map(|_| caller)
        };
        let by_frame_pointer = || {
            let saved = word(stack, values[RBP]).filter(|_| values[RBP] >= values[RSP])?;
            returning_by(values[RBP] + 8, saved)
        };
        returning_by(values[RSP], values[RBP]).filter(|_| is_innermost).or_else(by_frame_pointer)
    }
}

impl Table {
    fn read(path: &Path) -> Option<Table> {
        let file = File::open(path).ok()?;
        let mut elf = ElfStream::<elf::endian::LittleEndian, _>::open_stream(file).ok()?;
        let segments = elf.segments().iter().filter(|it| it.p_type == PT_LOAD).copied().collect();
        let header = *elf.section_header_by_name(".eh_frame").ok()??;
        let bytes = elf.section_data(&header).ok()?.0.to_vec();
        let bases = BaseAddresses::default().set_eh_frame(header.sh_addr);
        let (section, mut entries) = (EhFrame::new(&bytes, LittleEndian), Vec::new());
        let mut all = section.entries(&bases);
        while let Ok(Some(entry)) = all.next() {
            if let CieOrFde::Fde(partial) = entry
                && let Ok(entry) = partial.parse(EhFrame::cie_from_offset)
            {
                entries.push((entry.initial_address(), entry.offset()));
            }
        }
        entries.sort_unstable();
        Some(Table { segments, bytes, bases, entries })
    }
}

fn evaluate(
    expression: UnwindExpression<usize>,
    first: Option<u64>,
    (section, encoding): (&Section, Encoding),
    values: &Values,
    stack: &Bytes,
) -> Option<u64> {
    const MOST_OPERATIONS: u32 = 1000;
    let mut evaluation = expression.get(section).ok()?.evaluation(encoding);
    evaluation.set_max_iterations(MOST_OPERATIONS);
    first.inspect(|&it| evaluation.set_initial_value(it));
    let mut state = evaluation.evaluate();
    loop {
        state = match state.ok()? {
            EvaluationResult::RequiresRegister { register, .. } => {
                evaluation.resume_with_register(Value::Generic(value_of(register, values)?))
            }
            EvaluationResult::RequiresMemory { address, .. } => {
                evaluation.resume_with_memory(Value::Generic(word(stack, address)?))
            }
            EvaluationResult::Complete => break,
            _ => return None,
        };
    }
    match evaluation.result().first()?.location {
        Location::Address { address } => Some(address),
        _ => None,
    }
}

fn value_of(register: Register, values: &Values) -> Option<u64> {
    values.get(usize::from(register.0)).copied()
}

fn word(stack: &Bytes, address: u64) -> Option<u64> {
    let rest = stack.bytes.get(address.checked_sub(stack.start.0)? as usize..)?;
    rest.first_chunk().map(|it| u64::from_le_bytes(*it))
}
