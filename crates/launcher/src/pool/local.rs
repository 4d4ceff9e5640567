//! The daemons that a launcher starts on its own host. One that dies stays dead, as a machine would.

use std::collections::BTreeMap;
use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tessellate_net::Credentials;
use tessellate_node::LocalDaemon;
use tessellate_store::Store;

use super::scratch::Scratch;
use super::{Name, cores};

const STORE_PREFIX: &str = "node-";

pub struct Locals {
    credentials: Credentials,
    daemons: BTreeMap<Name, LocalDaemon>,
    /// Where their stores are.
    parent: Option<PathBuf>,
    scratch: Option<Scratch>,
}

pub fn name_of(number: usize) -> Name {
    format!("{STORE_PREFIX}{number}")
}

pub fn is_local(name: &str) -> bool {
    name.strip_prefix(STORE_PREFIX).is_some_and(|number| number.parse::<usize>().is_ok())
}

pub fn stores_in(job_dir: &Path) -> Result<Vec<Name>> {
    let names = fs::read_dir(job_dir)?.flatten().filter_map(|it| it.file_name().into_string().ok());
    Ok(names.filter(|name| is_local(name)).collect())
}

impl Locals {
    pub fn new(credentials: Credentials, job_dir: Option<&Path>) -> Locals {
        Locals {
            credentials,
            daemons: BTreeMap::new(),
            parent: job_dir.map(Into::into),
            scratch: None,
        }
    }

    pub fn start_first(
        &mut self,
        count: u16,
        cores_each: Option<NonZeroUsize>,
    ) -> Result<Vec<Name>> {
        let shares = cores::share_out(count.into(), cores_each)?;
        (0..).zip(shares).map(|(number, cores)| self.start(name_of(number), &cores)).collect()
    }

    pub fn start_another(
        &mut self,
        members: usize,
        cores_each: Option<NonZeroUsize>,
    ) -> Result<Name> {
        let name = (0..).map(name_of).find(|name| !self.daemons.contains_key(name));
        let shares = cores::share_out(members + 1, cores_each)?;
        self.start(name.expect("there is no last number"), &shares[members])
    }

    pub fn serve_the_rest(&mut self, is_wanted: impl Fn(&Name) -> bool) -> Result<()> {
        let Some(parent) = &self.parent else { return Ok(()) };
        let cores = cores::share_out(1, None)?.concat();
        for name in stores_in(parent)?.into_iter().filter(is_wanted) {
            if !self.daemons.contains_key(&name) {
                self.start(name, &cores)?;
            }
        }
        Ok(())
    }

    pub fn names(&self) -> impl Iterator<Item = &Name> {
        self.daemons.keys()
    }

    pub fn address(&self, name: &Name) -> Option<String> {
        Some(self.daemons.get(name)?.address.to_string())
    }

    pub fn path(&self, name: &Name) -> Option<PathBuf> {
        Some(self.parent.as_ref()?.join(name))
    }

    pub fn clean(&mut self) {
        for (name, daemon) in std::mem::take(&mut self.daemons) {
            drop(daemon);
            Store::demolish(&self.parent.as_ref().expect("it has a store").join(name));
        }
    }

    fn start(&mut self, name: Name, cores: &[usize]) -> Result<Name> {
        if self.parent.is_none() {
            let scratch = Scratch::new().context("cannot make a temporary directory")?;
            self.parent = Some(self.scratch.insert(scratch).path().into());
        }
        let store = self.parent.as_ref().expect("it was just set").join(&name);
        self.daemons.insert(name.clone(), LocalDaemon::start(&self.credentials, cores, &store)?);
        Ok(name)
    }
}
