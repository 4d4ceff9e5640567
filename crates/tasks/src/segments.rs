//! System V shared memory. Only the list of segments is here: their bytes are the guest's own memory.
//! No other program can share one, so its key is reserved on the launching machine.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use tessellate_linux::Errno;
use tessellate_linux::calls::{Permissions, SegmentCall, SharedSegment};
use tessellate_sys::process::keys::{SEGMENTS, SEMAPHORES};
use tessellate_types::{Addr, JobTime, Span, Tid};

/// `SHMMNI`.
const MOST: usize = 4096;
/// Linux's ids begin with an index, in these bits, that stays below that. So another program that is
/// given one of ours finds no segment.
const UNUSED_INDEX: i32 = 0x7fff;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Segments {
    all: BTreeMap<i32, SharedSegment>,
    serial: u16,
}

fn taken(key: i32) -> String {
    format!(
        "the program wants the System V shared memory with key {key:#010x}, which this machine has \
         already, and a job cannot share it: wait for the program that uses it, or remove it with \
         `ipcrm -M {key:#010x}`"
    )
}

pub(crate) fn in_job(segment: &SharedSegment) -> Option<Span> {
    let span = Span::at(segment.kept_at, segment.bytes.len()).page_aligned();
    (segment.kept_at != Addr::NULL).then_some(span)
}

impl Segments {
    /// Reserves the keys of these segments and the `new` one, and no others.
    pub fn reserve_keys(&self, new: Option<i32>) -> anyhow::Result<()> {
        let keys = self.all.values().map(|it| it.key).chain(new).collect();
        SEGMENTS.hold_only(&keys).map_err(|(key, error)| match error.raw_os_error() {
            Some(libc::EEXIST) => anyhow!(taken(key)),
            _ => {
                anyhow!("cannot reserve the shared memory key {key:#010x} on this machine: {error}")
            }
        })
    }

    /// For a `process` with these effective ids. The outer error is for a key that another program
    /// has, or that cannot be reserved.
    pub fn serve(
        &mut self,
        call: SegmentCall,
        process: Tid,
        ids: [u32; 2],
        now: JobTime,
    ) -> anyhow::Result<Result<SharedSegment, Errno>> {
        if let SegmentCall::Find { key } = call {
            ensure!(self.with_key(key).is_some() || !SEGMENTS.is_taken(key), taken(key));
        } else if let SegmentCall::Add { key, .. } = call {
            self.reserve_keys(Some(key))?;
        }
        if let Some(key) = SEGMENTS.misused().or_else(|| SEMAPHORES.misused()) {
            bail!(
                "another program has used the System V key {key:#010x} while this job had it, and a \
                 job cannot share one: the results of both may be wrong"
            );
        }
        let answer = self.carry_out(call, process, ids, now);
        self.reserve_keys(None).map(|()| answer)
    }

    fn carry_out(
        &mut self,
        call: SegmentCall,
        process: Tid,
        [uid, gid]: [u32; 2],
        now: JobTime,
    ) -> Result<SharedSegment, Errno> {
        let segment = match call {
            SegmentCall::Find { key } => self.with_key(key).ok_or(Errno::ENOENT)?,
            SegmentCall::Add { key, .. } if self.with_key(key).is_some() => {
                return Err(Errno::EEXIST);
            }
            SegmentCall::Add { .. } if self.all.len() == MOST => return Err(Errno(libc::ENOSPC)),
            SegmentCall::Add { key, bytes, kept_at, mode } => {
                let id = self.new_id();
                self.all.entry(id).or_insert(SharedSegment {
                    id,
                    key,
                    bytes,
                    kept_at,
                    permissions: Permissions { uid, gid, mode },
                    processes: [process, Tid(0)],
                    times: [None, None, Some(now)],
                    holders: [(process, 0)].into(),
                    is_removed: false,
                })
            }
            SegmentCall::FindLeft => {
                self.all.values_mut().find(|it| it.key != libc::IPC_PRIVATE).ok_or(Errno::ENOENT)?
            }
            SegmentCall::Describe(id) => self.get(id)?,
            SegmentCall::Attach(id) => {
                let segment = self.get(id)?;
                *segment.holders.get_mut(&process).ok_or(Errno::EACCES)? += 1;
                (segment.times[0], segment.processes[1]) = (Some(now), process);
                segment
            }
            SegmentCall::Detach { start } => {
                let is_it = |it: &&mut SharedSegment| {
                    it.bytes.start.0 == start && it.holders.get(&process) > Some(&0)
                };
                let segment = self.all.values_mut().find(is_it).ok_or(Errno::EINVAL)?;
                segment.holders.entry(process).and_modify(|count| *count -= 1);
                (segment.times[1], segment.processes[1]) = (Some(now), process);
                segment
            }
            SegmentCall::SetPermissions(id, new) => {
                let segment = self.get(id)?;
                (segment.permissions, segment.times[2]) = (new, Some(now));
                segment
            }
            SegmentCall::Remove(id) => {
                let segment = self.get(id)?;
                (segment.key, segment.is_removed) = (libc::IPC_PRIVATE, true);
                segment
            }
        };
        let answer = segment.clone();
        self.all.retain(|_, it| !it.is_gone());
        Ok(answer)
    }

    /// The addresses in the job's own process of those that it may attach again, or a later program find.
    pub fn kept(&self, job: Tid) -> impl Iterator<Item = Range<Addr>> {
        let is_kept =
            move |it: &&SharedSegment| it.key != libc::IPC_PRIVATE || it.holders.contains_key(&job);
        self.all.values().filter(is_kept).filter_map(in_job).map(|it| it.start..it.end)
    }

    /// To unmap all of a segment detaches it.
    pub fn note_unmapped(&mut self, job: Tid, span: Span) {
        for segment in
            self.all.values_mut().filter(|it| in_job(it).is_some_and(|it| span.covers(it)))
        {
            segment.holders.entry(job).and_modify(|count| *count = count.saturating_sub(1));
        }
        self.all.retain(|_, it| !it.is_gone());
    }

    pub fn inherit(&mut self, parent: Tid, child: Tid) {
        for SharedSegment { holders, .. } in self.all.values_mut() {
            holders.extend(holders.get(&parent).map(|&count| (child, count)));
        }
    }

    /// For a process that has ended, or has started another program.
    pub fn leave(&mut self, process: Tid) {
        self.all.values_mut().for_each(|it| _ = it.holders.remove(&process));
        self.all.retain(|_, it| !it.is_gone());
    }

    fn get(&mut self, id: i32) -> Result<&mut SharedSegment, Errno> {
        self.all.get_mut(&id).ok_or(Errno::EINVAL)
    }

    fn with_key(&mut self, key: i32) -> Option<&mut SharedSegment> {
        self.all.values_mut().find(|it| it.key == key && key != libc::IPC_PRIVATE)
    }

    fn new_id(&mut self) -> i32 {
        loop {
            self.serial = self.serial.wrapping_add(1);
            let id = i32::from(self.serial) * (UNUSED_INDEX + 1) + UNUSED_INDEX;
            if !self.all.contains_key(&id) {
                return id;
            }
        }
    }
}
