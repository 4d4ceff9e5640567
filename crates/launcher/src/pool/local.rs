//! The daemons that a launcher starts on its own host.

use std::collections::BTreeMap;
use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tessellate_hosts::Daemon;
use tessellate_net::Credentials;
use tessellate_node::LocalDaemon;
use tessellate_store::Store;

use super::cores;
use super::post::Starter;
use super::scratch::Scratch;
use crate::job_dir::{STORE_PREFIX, is_local};
use crate::options::Name;

pub struct Locals {
    credentials: Credentials,
    daemons: Vec<LocalDaemon>,
    /// Each node's, and that of its present daemon.
    cores: BTreeMap<Name, Vec<usize>>,
    pub addresses: BTreeMap<Name, String>,
    /// Where their stores are.
    parent: Option<PathBuf>,
    scratch: Option<Scratch>,
}

pub fn name_of(number: usize) -> Name {
    format!("{STORE_PREFIX}{number}")
}

pub fn stores_in(job_dir: &Path) -> Result<Vec<Name>> {
    let entries = fs::read_dir(job_dir)?.collect::<Result<Vec<_>, _>>()?;
    let names = entries.iter().filter_map(|it| it.file_name().into_string().ok());
    Ok(names.filter(|name| is_local(name)).collect())
}

impl Locals {
    pub fn new(credentials: Credentials, job_dir: Option<&Path>) -> Locals {
        Locals {
            credentials,
            daemons: Vec::new(),
            cores: BTreeMap::new(),
            addresses: BTreeMap::new(),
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

    /// It has no daemon yet.
    pub fn add(&mut self, members: usize, cores_each: Option<NonZeroUsize>) -> Result<Name> {
        let name = (0..).map(name_of).find(|name| !self.cores.contains_key(name));
        let name = name.expect("there is no last number");
        self.cores.insert(name.clone(), cores::share_out(members + 1, cores_each)?.remove(members));
        Ok(name)
    }

    pub fn starter(&self, name: &Name) -> Starter {
        let (credentials, cores) = (self.credentials.clone(), self.cores[name].clone());
        let (store, mut kept) = (self.path(name).expect("a node has started"), None);
        Box::new(move || {
            let daemon = kept.insert(LocalDaemon::start(&credentials, &cores, &store)?);
            Ok(Daemon { address: daemon.address.to_string(), ..Daemon::default() })
        })
    }

    pub fn serve_the_rest(&mut self, is_wanted: impl Fn(&Name) -> bool) -> Result<()> {
        let Some(parent) = &self.parent else { return Ok(()) };
        let cores = cores::share_out(1, None)?.concat();
        for name in stores_in(parent)?.into_iter().filter(is_wanted) {
            if !self.cores.contains_key(&name) {
                self.start(name, &cores)?;
            }
        }
        Ok(())
    }

    pub fn path(&self, name: &Name) -> Option<PathBuf> {
        Some(self.parent.as_ref()?.join(name))
    }

    pub fn clean(&mut self) {
        self.daemons.clear();
        for name in std::mem::take(&mut self.cores).into_keys() {
            Store::demolish(&self.parent.as_ref().expect("it has a store").join(name));
        }
    }

    fn start(&mut self, name: Name, cores: &[usize]) -> Result<Name> {
        if self.parent.is_none() {
            let scratch = Scratch::new().context("cannot make a temporary directory")?;
            self.parent = Some(self.scratch.insert(scratch).path().into());
        }
        let store = self.parent.as_ref().expect("it was just set").join(&name);
        let daemon = LocalDaemon::start(&self.credentials, cores, &store)?;
        self.addresses.insert(name.clone(), daemon.address.to_string());
        self.cores.insert(name.clone(), cores.into());
        self.daemons.push(daemon);
        Ok(name)
    }
}
