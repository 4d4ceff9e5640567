//! `personality`, `arch_prctl` and `prctl`.

use tessellate_types::{Addr, Registers};

use crate::calls::{LAST_SIGNAL, MAX_NAME_BYTES, ProcessCall, Setting};
use crate::context::{Context, SysResult};
use crate::{Errno, memory};

const ARCH_SET_GS: i32 = 0x1001;
const ARCH_SET_FS: i32 = 0x1002;
const ARCH_GET_FS: i32 = 0x1003;
const ARCH_GET_GS: i32 = 0x1004;
/// A segment base must be a user address.
const USER_ADDRESS_END: u64 = (1 << 47) - 4096;

/// glibc passes any result on as the old personality, so an error would read as a set of flags.
pub fn personality(cx: &mut Context, wanted: u32) -> SysResult {
    const PER_LINUX: u32 = 0;
    const ONLY_ASK: u32 = u32::MAX;
    match wanted {
        PER_LINUX | ONLY_ASK => Ok(PER_LINUX.into()),
        // Which reaches the caller as -1.
        _ => cx.refuse(&format!("personality {wanted:#x}"), Errno::EPERM),
    }
}

pub fn arch_prctl(cx: &mut Context, option: i32, value: u64) -> SysResult {
    let registers = &mut cx.thread.registers;
    match option {
        ARCH_SET_FS | ARCH_SET_GS if value >= USER_ADDRESS_END => return Err(Errno::EPERM.into()),
        ARCH_SET_FS => registers.fs_base = value,
        ARCH_SET_GS => registers.gs_base = value,
        ARCH_GET_FS => cx.machine.write_value(Addr(value), &registers.fs_base)?,
        ARCH_GET_GS => cx.machine.write_value(Addr(value), &registers.gs_base)?,
        // Probes for optional XSAVE components and for shadow stacks, which older kernels lack too.
        0x1021..=0x1023 | 0x3001 | 0x5001..=0x5005 => return Err(Errno::EINVAL.into()),
        _ => return cx.refuse(&format!("option {option:#x}"), Errno::EINVAL),
    }
    Ok(0)
}

fn swap(cx: &mut Context, setting: Setting, new: Option<i32>) -> SysResult<i32> {
    Ok(cx.query(ProcessCall::SwapSetting(setting, new))?)
}

pub fn prctl(cx: &mut Context, option: i32, value: Addr) -> SysResult {
    match option {
        libc::PR_SET_NAME => {
            let name = cx.machine.read_string(value, MAX_NAME_BYTES)?;
            cx.query::<Vec<u8>>(ProcessCall::SwapName(Some(name)))?;
        }
        libc::PR_GET_NAME => {
            let mut name: Vec<u8> = cx.query(ProcessCall::SwapName(None))?;
            name.resize(MAX_NAME_BYTES + 1, 0);
            cx.machine.write(value, &name)?;
        }
        tessellate_allocator::PR_WATCH_THREAD => {
            cx.thread.clear_on_clone = (value != Addr::NULL).then_some(value);
            let few = if cx.thread.is_one_of_few { tessellate_allocator::ONE_OF_FEW } else { 0 };
            let pages = cx.machine.node_memory_bytes() / tessellate_types::PAGE_SIZE;
            let size = pages << tessellate_allocator::NODE_PAGES_SHIFT;
            return Ok(u64::from(cx.machine.current_node().0) | few | size);
        }
        tessellate_allocator::PR_ADVISE_SPANS => {
            let Registers { rdx, r10, .. } = cx.thread.registers;
            memory::advise_heaps(cx.machine, value.0, Addr(rdx), r10)?;
        }
        tessellate_allocator::PR_NOTE_GROWTH => memory::note_heap_growth(cx, value.0),
        libc::PR_GET_DUMPABLE => return Ok(swap(cx, Setting::Dumpable, None)? as u64),
        libc::PR_SET_DUMPABLE if value.0 > 1 => return Err(Errno::EINVAL.into()),
        libc::PR_SET_DUMPABLE => drop(swap(cx, Setting::Dumpable, Some(value.0 as i32))?),
        libc::PR_GET_PDEATHSIG => {
            let signal = swap(cx, Setting::DeathSignal, None)?;
            cx.machine.write_value(value, &signal)?;
        }
        libc::PR_SET_PDEATHSIG if value.0 > LAST_SIGNAL as u64 => return Err(Errno::EINVAL.into()),
        libc::PR_SET_PDEATHSIG if cx.thread.is_in_child() => {
            swap(cx, Setting::DeathSignal, Some(value.0 as i32))?;
        }
        libc::PR_SET_PTRACER | libc::PR_SET_THP_DISABLE | libc::PR_SET_TIMERSLACK => {}
        // Probes, for names on mappings and for capabilities, that older kernels fail too.
        libc::PR_SET_VMA | libc::PR_CAPBSET_READ => return Err(Errno::EINVAL.into()),
        libc::PR_GET_KEEPCAPS
        | libc::PR_GET_SECCOMP
        | libc::PR_GET_TSC
        | libc::PR_GET_SECUREBITS
        | libc::PR_GET_TIMERSLACK
        | libc::PR_MCE_KILL_GET
        | libc::PR_GET_CHILD_SUBREAPER
        | libc::PR_GET_NO_NEW_PRIVS
        | libc::PR_GET_TID_ADDRESS
        | libc::PR_GET_THP_DISABLE
        | libc::PR_GET_SPECULATION_CTRL
        | libc::PR_TASK_PERF_EVENTS_DISABLE
        | libc::PR_TASK_PERF_EVENTS_ENABLE => {
            return cx.refuse(&format!("the question {option}"), Errno::EINVAL);
        }
        libc::PR_SET_PDEATHSIG
        | libc::PR_SET_KEEPCAPS
        | libc::PR_SET_SECCOMP
        | libc::PR_SET_TSC
        | libc::PR_CAPBSET_DROP
        | libc::PR_SET_SECUREBITS
        | libc::PR_MCE_KILL
        | libc::PR_SET_NO_NEW_PRIVS
        | libc::PR_CAP_AMBIENT
        | libc::PR_SET_SPECULATION_CTRL => {
            return cx.refuse(&format!("the safeguard {option}"), Errno::EINVAL);
        }
        // Since Linux 5.0.
        54.. => return cx.refuse(&format!("the recent option {option}"), Errno::EINVAL),
        _ => return cx.refuse(&format!("option {option}"), Errno::EINVAL),
    }
    Ok(0)
}
