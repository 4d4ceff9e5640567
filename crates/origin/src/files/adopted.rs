//! Takes over the open files of a process that was started natively.

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use rustix::fs::{FileType, OFlags, fcntl_getfl, fcntl_setfl, fstat};
use tessellate_hostfs::Inode;
use tessellate_rollback::is_same;
use tessellate_types::{FileId, Tid};

use super::mapped::{Mapped, has_own_lock};
use super::sockets::Endpoint;
use super::{Description, Files};
use crate::adopted::{AdoptedFiles, AdoptedMapping};

impl Files {
    pub(crate) fn adopt(&self, process: Tid, files: AdoptedFiles) -> Result<()> {
        let table = self.table(process).ok().context("the job has ended")?;
        let mut table = table.lock();
        let mut by_inode = BTreeMap::<Inode, Vec<Arc<Description>>>::new();
        for (fd, real) in files.own {
            let known = by_inode.entry(Inode::of(&fstat(&real)?)).or_default();
            let file = match known.iter().find(|it| is_same(it, &real).is_ok_and(|it| it)) {
                Some(duplicate) => duplicate.clone(),
                None => self.describe_adopted(real)?,
            };
            known.push(file.clone());
            table.put(fd, file, false);
        }
        files.close_on_exec.into_iter().for_each(|fd| table.set_close_on_exec(fd..=fd));
        // It has a pipe of ours in place of each stream that leads outside.
        for file in files.non_blocking.into_iter().filter_map(|fd| table.get(fd).ok()) {
            fcntl_setfl(&file, fcntl_getfl(&file)? | OFlags::NONBLOCK)?;
        }
        table.enter(Description::new(files.cwd)?);
        table.umask = files.umask;
        table.limit = files.limit;

        let (mut mapped, mut direct) = (BTreeMap::new(), Vec::new());
        for (id, AdoptedMapping { reader, writer, shared_len }) in (0..).zip(files.mapped) {
            let (reader, writer) = (Description::new(reader)?, writer.map(Description::new));
            let file = Mapped {
                reader,
                writer: writer.transpose()?,
                was_shared: shared_len > 0,
                was_copied: true,
                has_lock_bytes: files.has_locks,
                since: std::time::UNIX_EPOCH,
            };
            direct.extend(file.can_begin_direct(shared_len).then_some(FileId(id)));
            mapped.insert(FileId(id), file);
        }
        // Linux does not say which description a mapping came from. To drop a lock too soon is the worse mistake.
        let can_be_mapped = |it: OFlags| !it.intersects(OFlags::WRONLY | OFlags::PATH);
        for (id, span) in files.spans {
            let open = mapped.get(&id).and_then(|it| by_inode.get(&it.reader.inode));
            let mut open = open.into_iter().flatten();
            if let Some(source) = open.find(|it| fcntl_getfl(it).is_ok_and(can_be_mapped)) {
                table.views.add(id, span, Arc::downgrade(source));
            }
        }
        for file in by_inode.values().flatten().filter(|_| files.has_locks) {
            if table.views.include(file) && has_own_lock(file) {
                table.keep_for_mapping(file);
            }
        }
        let next = mapped.len() as u32;
        self.mapped.restore(mapped, next, &direct);
        self.mapped.note_all_served()?;
        self.has_locks.store(files.has_locks, Relaxed);
        *self.image.lock() = files.image;
        Ok(())
    }

    fn describe_adopted(&self, real: OwnedFd) -> Result<Arc<Description>> {
        if !FileType::from_raw_mode(fstat(&real)?.st_mode).is_socket() {
            return Ok(Description::new(real)?);
        }
        self.network.was_used.store(true, Relaxed);
        Ok(Endpoint::of_connection(real)?)
    }
}
