//! `execve`: a child becomes a real process, and the job's own process loads a new program.

use tessellate_types::{Addr, VectorState};

use super::exit;
use super::stand_in::is_forked;
use crate::calls::{Command, HANDED_BACK, ProcessCall};
use crate::context::{Context, Stop, SysResult};
use crate::loader::Executable;
use crate::restart::Restart;
use crate::{Errno, Machine, Thread, files, memory};

// Linux's limits, with the usual 8 MiB stack.
const MAX_STRING_BYTES: usize = 128 << 10;
const MAX_TOTAL_BYTES: usize = 2 << 20;

pub fn execve(cx: &mut Context, path: Addr, args: Addr, env: Addr) -> SysResult {
    execveat(cx, libc::AT_FDCWD, path, args, env, 0)
}

pub fn execveat(
    cx: &mut Context,
    from: i32,
    path: Addr,
    args: Addr,
    env: Addr,
    flags: i32,
) -> SysResult {
    if flags & !libc::AT_EMPTY_PATH != 0 {
        return cx.refuse(&format!("flags {flags:#x}"), Errno::EINVAL);
    }
    let path = cx.machine.read_path(path)?;
    // Linux gives a script's interpreter the same names.
    let path = match path.first() {
        None if flags != 0 => format!("/dev/fd/{from}").into_bytes(),
        Some(&first) if first != b'/' && from != libc::AT_FDCWD => {
            [format!("/dev/fd/{from}/").into_bytes(), path].concat()
        }
        _ => path,
    };
    let mut room = MAX_TOTAL_BYTES;
    let command = Command {
        path,
        args: read_strings(cx.machine, args, &mut room)?,
        env: read_strings(cx.machine, env, &mut room)?,
    };
    if !cx.thread.is_in_child() {
        return replace_program(cx, command);
    }
    memory::share_small_files(cx)?;
    memory::save_shared_files(cx);
    let cpu_time = match cx.thread.child {
        Some(_) => cx.machine.played_cpu_time().filter(|_| is_forked(cx.thread)),
        None => Some(cx.machine.usage().cpu),
    };
    let (blocked, cpu_time) = (cx.thread.signals.mask, cpu_time.unwrap_or_default());
    let spawn = ProcessCall::Spawn { command, blocked, cpu_time };
    if cx.thread.child.is_some() {
        cx.query::<()>(spawn)?;
        // A child that is being played never gets to `leave`.
        exit::release_locks(cx);
    } else {
        // It waits for its other threads to stop, and something else may have stopped them first.
        cx.query_blocking::<()>(spawn).map_err(|stop| match stop {
            Stop::Interrupted(_) => Stop::Interrupted(Restart::Always),
            stop => stop,
        })?;
    }
    Err(Stop::Exit)
}

fn replace_program(cx: &mut Context, Command { path, args, env }: Command) -> SysResult {
    let caller = cx.caller();
    let executable = Executable::prepare(cx.machine, caller, &path, &args, &env)?;
    let (command, blocked) = (
        Command { path: path.clone(), args: args.clone(), env: env.clone() },
        cx.thread.signals.mask,
    );
    if cx.query(ProcessCall::HandBack { command, blocked })? {
        return exit::exit_group(cx, HANDED_BACK.into());
    }
    cx.hold_signals();
    cx.query_blocking::<()>(ProcessCall::Exec(path.clone()))?;
    cx.thread.signals.mask = cx.thread.signals.take_lasting_mask();
    // There is no way back from here.
    exit::release_locks(cx);
    exit::release_left_locks(cx);
    memory::save_shared_files(cx);
    let old = memory::unmap_program(cx);
    memory::lock_future(cx, tessellate_types::Marks::NONE);
    let registers = executable.load(cx.machine, caller).unwrap_or_else(|errno| {
        cx.machine.halt(&format!("execve cannot load {}: {errno:?}", path.escape_ascii()))
    });
    files::remapped(cx.machine, caller, None, &old);
    cx.machine.set_vector_state(&VectorState::initial())?;
    let signals = cx.thread.signals.inherited();
    *cx.thread = Thread::new(caller, registers, signals);
    cx.thread.is_main = true;
    cx.thread.signals.recheck();
    Ok(0)
}

/// Reads a null-terminated array of strings, taking their size out of `room`.
fn read_strings(
    machine: &mut dyn Machine,
    array: Addr,
    room: &mut usize,
) -> Result<Vec<Vec<u8>>, Errno> {
    let mut strings = Vec::new();
    if array.is_null() {
        return Ok(strings);
    }
    loop {
        let pointer = Addr(machine.read_value(array + 8 * strings.len() as u64)?);
        if pointer.is_null() {
            return Ok(strings);
        }
        let string = machine.read_string(pointer, MAX_STRING_BYTES)?;
        let size = string.len() + 1 + size_of::<u64>();
        if string.len() == MAX_STRING_BYTES || size > *room {
            return Err(Errno::E2BIG);
        }
        *room -= size;
        strings.push(string);
    }
}
