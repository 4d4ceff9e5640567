//! System V semaphores. They are the job's own, so that they return to a checkpoint with it.

use tessellate_types::{Addr, JobTime};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::identity::describe;
use crate::Errno;
use crate::calls::{
    Operation, Permissions, ProcessCall, ProcessReply, SemaphoreCall, SemaphoreSet,
};
use crate::context::{Context, Stop, SysResult};
use crate::restart::Restart;
use crate::time::TimeFormat;

/// `SEMOPM`.
const MOST_OPERATIONS: u32 = 500;
/// Old C libraries add this to a command.
const IPC_64: i32 = 0x100;

/// `struct semid64_ds`.
#[derive(Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct SetRecord {
    key: i32,
    owner: [u32; 2],
    creator: [u32; 2],
    mode: u32,
    unused: [u64; 3],
    /// Each with a spare word.
    operated: [u64; 2],
    changed: [u64; 2],
    count: u64,
    spare: [u64; 2],
}

fn ask<T>(cx: &mut Context, call: SemaphoreCall) -> SysResult<T>
where
    T: TryFrom<ProcessReply, Error = Errno>,
{
    Ok(cx.query(ProcessCall::Semaphores(call))?)
}

pub fn semget(cx: &mut Context, key: i32, count: i32, flags: i32) -> SysResult {
    if key != libc::IPC_PRIVATE {
        cx.machine.warn(
            "semget: sharing semaphores with other programs is not supported: only this job knows \
             its keys",
        );
    }
    Ok(ask::<i32>(cx, SemaphoreCall::Get { key, count, flags })? as u64)
}

pub fn semop(cx: &mut Context, set: i32, from: Addr, count: u32) -> SysResult {
    semtimedop(cx, set, from, count, None)
}

pub fn semtimedop(
    cx: &mut Context,
    set: i32,
    from: Addr,
    count: u32,
    timeout: Option<Addr>,
) -> SysResult {
    if !(1..=MOST_OPERATIONS).contains(&count) {
        return Err(if count == 0 { Errno::EINVAL } else { Errno::E2BIG }.into());
    }
    let mut operations = vec![Operation::default(); count as usize];
    cx.machine.read(from, operations.as_mut_bytes())?;
    let timeout = timeout.map(|from| TimeFormat::Timespec.read(cx.machine, from)).transpose()?;
    let deadline = timeout.map(|timeout| cx.deadline_after(timeout));
    let call = ProcessCall::Semaphores(SemaphoreCall::Operate { set, operations, deadline });
    match cx.query_blocking::<()>(call) {
        Err(Stop::Interrupted(_)) => {
            cx.progress.is_cut_short = true;
            Err(Stop::Interrupted(Restart::Never))
        }
        result => result.and(Ok(0)),
    }
}

pub fn semctl(cx: &mut Context, id: i32, index: i32, command: i32, argument: Addr) -> SysResult {
    let command = command & !IPC_64;
    if matches!(command, libc::IPC_INFO | libc::SEM_INFO | libc::SEM_STAT | libc::SEM_STAT_ANY) {
        return cx.refuse("listing the machine's semaphores", Errno::EINVAL);
    }
    let set: SemaphoreSet = ask(cx, SemaphoreCall::Describe(id))?;
    let one = || set.semaphores.get(index as usize).ok_or(Errno::EINVAL);
    let change = match command {
        libc::GETVAL => return Ok(one()?.value.into()),
        libc::GETPID => return Ok(one()?.last_process.map_or(0, |process| process.0 as u64)),
        libc::GETNCNT => return Ok(one()?.waiters[0].into()),
        libc::GETZCNT => return Ok(one()?.waiters[1].into()),
        libc::GETALL => {
            let values = Vec::from_iter(set.semaphores.iter().map(|semaphore| semaphore.value));
            return Ok(cx.machine.write_value(argument, &values[..]).and(Ok(0))?);
        }
        libc::IPC_STAT => {
            let record = record(cx, &set)?;
            return Ok(cx.machine.write_value(argument, &record).and(Ok(0))?);
        }
        libc::SETVAL => {
            let value = one().and(u16::try_from(argument.0 as i32).or(Err(Errno(libc::ERANGE))))?;
            SemaphoreCall::SetValues { set: id, first: index as usize, values: vec![value] }
        }
        libc::SETALL => {
            let mut values = vec![0_u16; set.semaphores.len()];
            cx.machine.read(argument, values.as_mut_bytes())?;
            SemaphoreCall::SetValues { set: id, first: 0, values }
        }
        libc::IPC_SET => {
            let SetRecord { owner: [uid, gid], mode, .. } = cx.machine.read_value(argument)?;
            SemaphoreCall::SetPermissions(id, Permissions { uid, gid, mode: mode & 0o777 })
        }
        libc::IPC_RMID => SemaphoreCall::Remove(id),
        _ => return Err(Errno::EINVAL.into()),
    };
    ask::<()>(cx, change).and(Ok(0))
}

fn record(cx: &mut Context, set: &SemaphoreSet) -> SysResult<SetRecord> {
    let (process, zero) = (describe(cx)?, cx.machine.cluster().realtime_at_zero);
    let seconds = |time: JobTime| [(zero + time.since(JobTime(0))).as_secs(), 0];
    let Permissions { uid, gid, mode } = set.permissions;
    Ok(SetRecord {
        key: set.key,
        owner: [uid, gid],
        creator: [process.uids[1], process.gids[1]],
        mode,
        operated: set.operated.map(seconds).unwrap_or_default(),
        changed: seconds(set.changed),
        count: set.semaphores.len() as u64,
        ..SetRecord::default()
    })
}

#[cfg(test)]
mod tests {
    use std::mem::offset_of;

    use super::*;

    #[test]
    fn a_record_is_laid_out_as_the_c_library_expects() {
        assert_eq!(size_of::<SetRecord>(), size_of::<libc::semid_ds>());
        assert_eq!(offset_of!(SetRecord, changed), offset_of!(libc::semid_ds, sem_ctime));
    }
}
