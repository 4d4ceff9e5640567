//! A native process that is becoming a job.

use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tessellate_adopt::{Image, Original, Proxy, Snapshot};
use tessellate_origin::{AdoptedFiles, Host};
use tessellate_rollback::Settings;
use tessellate_sys::child::Sent;
use tessellate_tasks::AdoptedProcess;

use crate::warn_user;

/// A handle. Each part is taken by the step that needs it, all on the thread that froze the process.
#[derive(Clone)]
pub struct Adoptee(Arc<Mutex<Parts>>);

struct Parts {
    for_host: Option<(AdoptedProcess, Vec<(i32, std::os::fd::OwnedFd)>)>,
    for_epoch: Option<(AdoptedFiles, Image)>,
    original: Option<Original>,
    proxy: Option<Proxy>,
    is_recipe: bool,
}

impl Adoptee {
    /// It `is_recipe` if `make` itself waits for it.
    pub fn new(original: Original, snapshot: Snapshot, is_recipe: bool) -> Adoptee {
        let Snapshot { process, given, files, image, .. } = snapshot;
        let (for_host, for_epoch) = (Some((process, given)), Some((files, image)));
        Adoptee(Arc::new(
            Parts { for_host, for_epoch, original: Some(original), proxy: None, is_recipe }.into(),
        ))
    }

    pub(crate) fn host(&self, settings: Settings) -> Result<Host> {
        let (process, given) = self.0.lock().for_host.take().expect("a launcher has one host");
        Host::adopting(settings, given, process)
    }

    /// Only the first epoch gets them.
    pub(crate) fn take_state(&self) -> Option<(AdoptedFiles, Image)> {
        self.0.lock().for_epoch.take()
    }

    /// The original never runs again if `commit` succeeds. `keep` gets its threads' last signals.
    pub(crate) fn hand_over(
        &self,
        keep: fn(Sent),
        commit: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let parts = &mut *self.0.lock();
        parts.original.as_mut().expect("it is handed over once").hold_back()?;
        commit()?;
        match parts.original.take().expect("it was there").become_proxy(keep, parts.is_recipe) {
            Ok(proxy) => parts.proxy = Some(proxy),
            Err(error) => warn_user(&format!(
                "the process could not wait for the job, and was killed: {error:#}"
            )),
        }
        Ok(())
    }

    pub(crate) fn when_killed(&self, act: impl FnOnce() + Send + 'static) -> Result<()> {
        self.0.lock().proxy.as_ref().map(|it| it.when_killed(act)).transpose()?;
        Ok(())
    }

    pub fn is_handed_over(&self) -> bool {
        self.0.lock().original.is_none()
    }

    /// Lets the original go on, or tells whoever is waiting for it how the job has ended.
    pub fn finish(&self, status: u8, is_own: bool) {
        let parts = &mut *self.0.lock();
        (parts.for_host, parts.for_epoch, parts.original) = (None, None, None);
        parts.proxy.take().into_iter().for_each(|proxy| proxy.finish(status, is_own));
    }
}
