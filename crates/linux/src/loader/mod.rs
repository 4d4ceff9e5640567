//! Loads a program as the kernel's `execve` does.
//!
//! [`Executable::prepare`] makes every check and changes nothing, so a program can survive its
//! failure. [`Executable::load`] then fills an empty address space. Segments are file mappings, so
//! only the pages that the program touches are ever read.

mod allocator;
mod check;
mod elf;
mod image;
mod script;
mod stack;

pub(crate) use allocator::add_allocator;
pub use check::{HEAD_LEN, Unloadable, check};
use tessellate_types::{Addr, Mapping, PAGE_SIZE, Prot, Registers, Span, VectorState};

use crate::calls::{self, Caller, Description, Limit, ProcessCall};
use crate::context::query;
use crate::memory::layout::{self, PIE_BASE};
use crate::{Errno, Machine, Place, files};
use image::{Image, Opened};
use script::Script;
use stack::Stack;

/// How many scripts may lead, one through another, to a program.
const MOST_SCRIPTS: usize = 5;

/// Loads a program into an empty address space, and returns its first thread's registers.
pub fn load(
    machine: &mut dyn Machine,
    caller: Caller,
    path: &[u8],
    args: &[Vec<u8>],
    env: &[Vec<u8>],
) -> Result<Registers, Errno> {
    Executable::prepare(machine, caller, path, args, env)?.load(machine, caller)
}

/// A program that has passed its checks.
#[derive(Debug)]
pub struct Executable {
    path: Vec<u8>,
    args: Vec<Vec<u8>>,
    env: Vec<Vec<u8>>,
    program: Image,
    interpreter: Option<Image>,
    stack_limit: u64,
}

impl Executable {
    pub fn prepare(
        machine: &mut dyn Machine,
        caller: Caller,
        path: &[u8],
        args: &[Vec<u8>],
        env: &[Vec<u8>],
    ) -> Result<Executable, Errno> {
        let mut args = if args.is_empty() { vec![Vec::new()] } else { args.to_vec() };
        let program = follow_scripts(machine, caller, path, &mut args)?;
        let interpreter = program.interpreter.as_ref().map(|path| {
            let image = Opened::new(machine, caller, path)?.into_image();
            image
                .map_err(|errno| if errno == Errno::ENOEXEC { Errno(libc::ELIBBAD) } else { errno })
        });
        let interpreter = interpreter.transpose()?;

        let mut env = env.to_vec();
        if !machine.cluster().cpu_model.uniform_xsave {
            // The lazy resolver keeps registers on the stack in its node's layout, and a thread
            // that moved meanwhile would read them back in another.
            env.retain(|variable| !variable.starts_with(b"LD_BIND_NOW="));
            env.push(b"LD_BIND_NOW=1".to_vec());
        }
        let call = ProcessCall::SwapLimit { resource: libc::RLIMIT_STACK, new: None };
        let [stack_limit, _]: Limit = query(machine, caller, call)?;
        stack::check_size(args.iter().chain(&env), stack_limit)?;
        let stack_limit = layout::stack_allowance(machine, caller, stack_limit)?;
        Ok(Executable { path: path.to_vec(), args, env, program, interpreter, stack_limit })
    }

    pub fn load(self, machine: &mut dyn Machine, caller: Caller) -> Result<Registers, Errno> {
        let elf = &self.program.elf;
        let bias = self.program.map(machine, Place::Vacant(PIE_BASE + elf.extent.start.0))?;
        allocator::expect_glibc(machine, elf, bias, &self.env)?;
        machine.set_heap(Span::at(elf.extent.end + bias, 0));
        let (entry, interpreter_bias) = match &self.interpreter {
            Some(image) => {
                image.map(machine, Place::Anywhere).map(|by| (image.elf.entry + by, by))?
            }
            None => (elf.entry + bias, 0),
        };

        let area = layout::stack(self.stack_limit);
        let executable = if elf.executable_stack { Prot::EXEC } else { Prot::NONE };
        let mapping = Mapping::anonymous(Prot(Prot::READ_WRITE.0 | executable.0));
        machine.map(Place::Vacant(area.start), area.len(), mapping)?;

        let mut stack = Stack::new(area.end);
        let mut auxiliary = vec![
            [libc::AT_PHDR, (elf.table.0 + bias).0],
            [libc::AT_PHENT, elf::ENTRY_LEN],
            [libc::AT_PHNUM, elf.table.1],
            [libc::AT_BASE, interpreter_bias],
            [libc::AT_ENTRY, (elf.entry + bias).0],
            [libc::AT_EXECFN, stack.push_string(&self.path)],
        ];
        let env = stack.push_strings(&self.env);
        let args = stack.push_strings(&self.args);
        auxiliary.extend(describe_machine(machine, caller, &mut stack)?);
        auxiliary.extend(map_vdso(machine)?.map(|at| [libc::AT_SYSINFO_EHDR, at.0]));
        let (pointer, bytes) = stack.finish(&args, &env, &auxiliary);
        machine.write(pointer, &bytes)?;
        let (args, env) = (self.args, self.env);
        files::announce(machine, caller, calls::Image { args, env, stack_pointer: pointer })?;

        const INTERRUPTS_ON: u64 = 0x202;
        Ok(Registers {
            rip: entry.0,
            rsp: pointer.0,
            rflags: INTERRUPTS_ON,
            ..Registers::default()
        })
    }
}

/// Finds the ELF file that `path` comes down to, and gives each script's name to its interpreter.
fn follow_scripts(
    machine: &mut dyn Machine,
    caller: Caller,
    path: &[u8],
    args: &mut Vec<Vec<u8>>,
) -> Result<Image, Errno> {
    let mut path = path.to_vec();
    for _ in 0..=MOST_SCRIPTS {
        let file = Opened::new(machine, caller, &path)?;
        let Some(script) = Script::parse(&file.head).transpose()? else { return file.into_image() };
        let prefix = [Some(script.interpreter), script.argument, Some(&path)];
        args.splice(..1, prefix.into_iter().flatten().map(<[u8]>::to_vec));
        path = script.interpreter.to_vec();
    }
    Err(Errno::ELOOP)
}

fn map_vdso(machine: &mut dyn Machine) -> Result<Option<Addr>, Errno> {
    let Some(image) = machine.vdso() else { return Ok(None) };
    let len = (image.len() as u64).next_multiple_of(PAGE_SIZE);
    let at = machine.map(Place::Anywhere, len, Mapping::anonymous(Prot::READ_WRITE))?;
    machine.write(at, image)?;
    machine.protect(Span::at(at, len), Prot(Prot::READ.0 | Prot::EXEC.0))?;
    Ok(Some(at))
}

/// The entries of the auxiliary vector that do not depend on the program.
fn describe_machine(
    machine: &mut dyn Machine,
    caller: Caller,
    stack: &mut Stack,
) -> Result<[[u64; 2]; 13], Errno> {
    const SIGNAL_FRAME_LEN: u64 = VectorState::SIZE as u64 + 1024;
    let process: Box<Description> = query(machine, caller, ProcessCall::Describe)?;
    let random: Vec<u8> = query(machine, caller, ProcessCall::Random(16))?;
    let [_, _, _, features] = machine.cluster().cpu_model.answer(1, 0);
    Ok([
        [libc::AT_PLATFORM, stack.push_string(b"x86_64")],
        [libc::AT_RANDOM, stack.push(&random)],
        [libc::AT_HWCAP, features.into()],
        [libc::AT_HWCAP2, 0],
        [libc::AT_MINSIGSTKSZ, SIGNAL_FRAME_LEN],
        [libc::AT_PAGESZ, PAGE_SIZE],
        [libc::AT_CLKTCK, 100],
        [libc::AT_FLAGS, 0],
        [libc::AT_SECURE, 0],
        [libc::AT_UID, process.uids[0].into()],
        [libc::AT_EUID, process.uids[1].into()],
        [libc::AT_GID, process.gids[0].into()],
        [libc::AT_EGID, process.gids[1].into()],
    ])
}
